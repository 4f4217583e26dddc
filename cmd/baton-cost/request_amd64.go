package main

//go:noescape
func clientRequest(request *[6]uint64)
