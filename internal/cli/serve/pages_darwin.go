package serve

const hasHugePages = false

func preferHugePages([]byte) {}

func populate(_, _ uintptr) {}
