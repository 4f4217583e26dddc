package partition

import (
	"unsafe"

	"example.com/baton/internal/prefetch"
)

// Prefetch says that the copy is about to be locked.
func (c *Copy) Prefetch() { prefetch.Write(c, int(unsafe.Offsetof(c.files))) }
