package arena

import "golang.org/x/sys/unix"

const adviseReturn = unix.MADV_FREE

// macOS takes no advice about huge pages.

func preferHugePages([]byte) {}
func forbidHugePages([]byte) {}

func populate([]byte) {}
