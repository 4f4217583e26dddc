# With 64 KiB pages, freeing memory erased live keys

**Found by** checking the arena's assumptions against madvise(2), and then under an arm64 kernel with such pages.

**How it showed.** Of 600 values of 130 to 400 KiB, half were deleted. 74 of the other 300 vanished, and the node could not start again.

**Cause.** The arena gave spans back in multiples of 16 KiB. The kernel rounds a length up to its own pages, so up to 48 KiB of the next span became zeros.

**Fix.** A span, and a chunk's header, is a whole number of the system's pages. Slabs were multiples of 64 KiB already, so only blocks of over 128 KiB grow, and only on such kernels. `Round` counts that.
Rounding each returned range inwards also works, but the edges then stay resident without being counted, and are never returned.

**Other uses of a page's size.** `huge` gives back only its own scratch mapping, which is aligned to 2 MiB. Its other advice changes no byte, and is refused at an address that is not aligned. Chunks are unmapped at multiples of 64 MiB. Trails map whole files. `follow` and `mincore` ask the system for the size. `host.BlockBytes` is for the disk's sectors.

**Test.** `TestReturningLargePagesErasesNoLiveBlock` plays such a kernel on any machine.

**Cost.** None with pages of 4 or 16 KiB.
