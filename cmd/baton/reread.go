package main

import (
	"crypto/tls"
	"os"
	"sync"
	"time"
)

// rereadEvery is how old the authorities may be when a connection is made.
const rereadEvery = time.Second

// rereadTLS lets a command that runs for long follow the rotation of an authority. It keeps the last
// good configuration while the file is missing or half written, and returns nil if that is a pipe, or there is none.
func rereadTLS(caFile string, last *tls.Config, read func() (*tls.Config, error)) func() *tls.Config {
	if info, err := os.Stat(caFile); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	var mu sync.Mutex
	readAt := time.Now()
	return func() *tls.Config {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) >= rereadEvery {
			if next, err := read(); err == nil {
				last = next
			}
			readAt = time.Now()
		}
		return last
	}
}
