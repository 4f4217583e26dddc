package arena

import "golang.org/x/sys/unix"

const adviseReturn = unix.MADV_DONTNEED
