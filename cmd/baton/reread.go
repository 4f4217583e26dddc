package main

import (
	"crypto/tls"
	"os"
	"sync"
	"time"

	"example.com/baton/internal/cli/settings"
)

// rereadTLS lets a command that runs for long follow the rotation of an authority, within a second.
func rereadTLS(caFile string, last *tls.Config, read func() (*tls.Config, error)) func() *tls.Config {
	return reread(caFile, time.Second, last, read)
}

// rereadSecret does the same for a password, but at once: the old one may be removed a moment after the file has changed.
func rereadSecret(name string, file settings.Path, last string) func() string {
	return reread(file.String(), 0, last, func() (string, error) { return settings.Secret(name, file) })
}

// reread keeps the last good value while the file is missing or half written. It returns nil if that is a pipe, or there is none.
func reread[T any](file string, every time.Duration, last T, read func() (T, error)) func() T {
	if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	var mu sync.Mutex
	readAt := time.Now()
	return func() T {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) >= every {
			if next, err := read(); err == nil {
				last = next
			}
			readAt = time.Now()
		}
		return last
	}
}
