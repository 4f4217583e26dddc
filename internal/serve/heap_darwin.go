package serve

// preferHugePages has nothing to ask of macOS.
func preferHugePages() {}
