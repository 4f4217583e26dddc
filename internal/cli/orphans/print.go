package orphans

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/lines"
	"example.com/baton/internal/storage/history"
)

// List prints a line for each file.
func List(out io.Writer, files []*File) error {
	if len(files) == 0 {
		_, err := fmt.Fprintln(out, "nothing is set aside")
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "DATABASE\tPARTITION\tCHANGES GIVEN UP\tLAST WRITTEN\tFILE")
	for _, f := range files {
		written := time.UnixMilli(f.LastMs - f.Branches.SkewAt(f.Last.Index)).UTC().Format(time.RFC3339)
		first := fmt.Sprint(f.Kept + 1)
		if f.Unsure {
			first = "unknown"
		}
		fmt.Fprintf(w, "%d\t%d\t%s to %d\t%s\t%s\n", f.Database(), f.Partition, first, f.Last.Seq, written, f.Path)
	}
	if slices.ContainsFunc(files, func(f *File) bool { return f.Tail }) {
		fmt.Fprintln(w, "A tail from a plain power cut was never acknowledged. One from a promotion, damage or old disks may have been.")
	}
	return w.Flush()
}

// MentionTails says so if some folders have any.
func MentionTails(out io.Writer, paths []string) error {
	files, err := expand(paths, history.IsTail)
	if err == nil && slices.ContainsFunc(files, func(f string) bool { return !slices.Contains(paths, f) }) {
		_, err = fmt.Fprintln(out, "--tails lists the changes that a restart, a promotion or damage cut off")
	}
	return err
}

// Part is File.Changes or File.Keys.
type Part func(*File, func(*changes.Event) error) error

// Print writes a part of each file as lines. A file that lacks some changes is reported once the rest have been written.
func Print(out io.Writer, files []*File, part Part, format func([]byte, *changes.Event, *changes.Change) []byte) error {
	w := bufio.NewWriter(out)
	var failures []error
	for _, f := range files {
		err := part(f, func(e *changes.Event) error {
			for c := range lines.Of(e) {
				if _, err := w.Write(format(w.AvailableBuffer(), e, c)); err != nil {
					return err
				}
			}
			return nil
		})
		failures = append(failures, err)
		if err != nil && !errors.Is(err, errGap) && !errors.Is(err, errUnsure) {
			break
		}
	}
	return errors.Join(append(failures, w.Flush())...)
}
