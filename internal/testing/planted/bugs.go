package main

// bugs each take one rule out of the server. Every file bugs_AREA.go adds those of its area.
// Keep anchors short, so that they outlive edits nearby.
var bugs []bug

func area(list []bug) []bug {
	bugs = append(bugs, list...)
	return list
}
