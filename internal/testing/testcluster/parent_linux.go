package testcluster

import "syscall"

// EndWithParent keeps a test that panics or times out from leaving processes behind.
func EndWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
