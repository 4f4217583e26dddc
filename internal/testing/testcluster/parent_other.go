//go:build !linux

package testcluster

import "syscall"

// endWithParent asks for nothing: only Linux has a parent-death signal.
func endWithParent() *syscall.SysProcAttr { return nil }
