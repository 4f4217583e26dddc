// Package huge gets huge pages without making the rest of the process wait for one.
//
// A huge page saves a TLB miss on most lookups. But on a virtual machine its first touch takes 8 ms, and 75 ms if
// the machine is crowded, since the host has yet to provide it. That can hold up a node's heartbeats in three ways:
//
//   - A goroutine in a page fault cannot be preempted, so a collection that stops the world waits for it.
//   - A system call that faults holds the process's memory map, so the runtime's next mmap waits, with the heap locked.
//   - The kernel gathers small pages into a huge one wherever those are preferred, and holds the map while it copies.
//
// Touch takes the fault in a way that does neither of the first two. Warm and Promote are for memory that others may be
// using. They touch a scratch page and free it. The kernel hands out first what was freed last, so the page that they
// then ask for is nearly always that one, and is quick. Only speed depends on any of this.
package huge

// PageBytes is the size of a huge page, where a small one has 4 KiB.
const PageBytes = 2 << 20
