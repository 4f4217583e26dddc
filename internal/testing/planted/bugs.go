package main

// bugs each take one rule out of the server. Every file bugs_AREA.go adds those of its area.
// Keep anchors short, so that they outlive edits nearby.
var bugs []bug

func area(list []bug) struct{} { //nolint:unparam // only a call with a result can stand at a file's top level
	bugs = append(bugs, list...)
	return struct{}{}
}
