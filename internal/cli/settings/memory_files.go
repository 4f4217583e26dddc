package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A folder keeps its settings in two files. The program of format 3 does not start if MemoryFile has a setting that it
// lacks, and a node must be able to go back to it. So every newer setting is in NewerMemoryFile, which it does not read.
const (
	MemoryFile      = "settings.json"
	NewerMemoryFile = "settings-4.json"
)

// formatThreeEntries is all that MemoryFile may hold. It never grows.
var formatThreeEntries = strings.Fields(configLoginsEntry + `
	config name zone machine listen peer-listen http-listen advertise peer-advertise http-advertise join peer-join
	nodes-per-machine password-file users-file secret-file tls-cert tls-key tls-ca workers max-connections memory-limit
	history-budget journal-size history-age hold-history idle-timeout failure-timeout rebuild-after log-format log-level
	nodes partitions copies min-copies port zones`)

func memoryFileOf(entry, value string) string {
	const leastTimeout = 50 * time.Millisecond // that the program of format 3 takes
	if timeout, _ := time.ParseDuration(value); entry == "failure-timeout" && timeout < leastTimeout {
		return NewerMemoryFile
	}
	if slices.Contains(formatThreeEntries, entry) {
		return MemoryFile
	}
	return NewerMemoryFile
}

func readMemory(dir string) (map[string]string, error) {
	all := map[string]string{}
	for _, file := range []string{NewerMemoryFile, MemoryFile} { // an entry in both was last given to the older program
		entries, err := readEntries(filepath.Join(dir, file))
		if err != nil {
			return nil, err
		}
		maps.Copy(all, entries)
	}
	return all, nil
}

// writeMemory writes MemoryFile last, since that one marks a folder as used.
func writeMemory(dir string, all map[string]string) error {
	for _, file := range []string{NewerMemoryFile, MemoryFile} {
		path, entries := filepath.Join(dir, file), maps.Clone(all)
		maps.DeleteFunc(entries, func(name, value string) bool { return memoryFileOf(name, value) != file })
		if _, err := os.Lstat(path); file == NewerMemoryFile && len(entries) == 0 && errors.Is(err, fs.ErrNotExist) {
			continue // an upgraded node must start on a full disk too
		}
		if err := writeEntries(path, entries); err != nil {
			return err
		}
	}
	return nil
}

func writeEntries(path string, entries map[string]string) error {
	entries[checksumEntry] = strings.Join(checksumsOf(entries), " ")
	text, err := json.MarshalIndent(entries, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(text, '\n'))
}

func readEntries(path string) (map[string]string, error) {
	const remedy = "delete it and give all the settings again"
	values, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: mend the file, or %s", err, remedy)
	}
	entries := map[string]string{}
	for name, value := range values {
		if entries[name], err = asText(value, ""); err != nil {
			return nil, fmt.Errorf("%s: %s: %w", path, name, err)
		}
	}
	sums, summed := entries[checksumEntry]
	delete(entries, checksumEntry)
	for _, sum := range checksumsOf(entries) {
		if summed && !strings.Contains(sums, sum) {
			return nil, fmt.Errorf("%s is damaged: %s, or delete its %q line if you changed a value yourself", path, remedy, checksumEntry)
		}
	}
	return entries, nil
}

func checksumsOf(entries map[string]string) (sums []string) {
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		sums = append(sums, checksum(name+"="+entries[name]))
	}
	return sums
}
