package huge

// Available is false, since macOS takes no advice about huge pages.
const Available = false

// Prefer does nothing.
func Prefer(_, _ uintptr) {}

// Forbid does nothing.
func Forbid(_, _ uintptr) {}

// Touch does nothing.
func Touch(*byte) {}

// Warm does nothing.
func Warm(uintptr) {}

// Promote does nothing.
func Promote(uintptr) {}
