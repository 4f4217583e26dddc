package main

// These bugs are in the real host, which the simulator replaces.
var _ = area([]bug{
	{
		name: "fdatasync-does-nothing", test: "platform/system.TestEverySyncReachesTheKernel",
		odds:  unseen,
		edits: []edit{{"platform/system/os_linux.go", "return unix.Fdatasync(fd)", "return nil"}},
	},
	{
		name: "folder-sync-does-nothing", test: "platform/system.TestEverySyncReachesTheKernel",
		odds:  unseen,
		edits: []edit{{"platform/system/disk.go", "return plain(d.folder.Sync())", "return nil"}},
	},
	{
		name: "new-folder-is-not-synced", test: "platform/system.TestEverySyncReachesTheKernel",
		odds:  unseen,
		edits: []edit{{"platform/system/disk.go", "return parent.Sync()", "return nil"}},
	},
	{
		name: "clock-stops-in-a-suspend", test: "platform/system.TestTheClockRunsThroughASuspend",
		odds:  unseen,
		edits: []edit{{"platform/system/os_linux.go", "unix.CLOCK_BOOTTIME", "unix.CLOCK_MONOTONIC"}},
	},
})
