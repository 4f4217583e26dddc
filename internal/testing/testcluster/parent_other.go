//go:build !linux

package testcluster

import "syscall"

// EndWithParent asks for nothing: only Linux has a parent-death signal.
func EndWithParent() *syscall.SysProcAttr { return nil }
