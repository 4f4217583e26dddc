package operator

import (
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"
)

const (
	quietFor  = 500 * time.Millisecond // work that is over sooner shows no progress
	lineEvery = 2 * time.Second
)

// Progress is one line that rewrites itself on a terminal. Elsewhere it is a new line now and then.
type Progress struct {
	w     io.Writer
	width int // zero unless w is a terminal
	next  time.Time
	shown string
}

// NewProgress returns a Progress that writes to w.
func NewProgress(w io.Writer) *Progress {
	p := &Progress{w: w, next: time.Now().Add(quietFor)}
	if f, ok := w.(*os.File); ok {
		p.width, _, _ = term.GetSize(int(f.Fd()))
	}
	return p
}

// Show replaces the line.
func (p *Progress) Show(line string) {
	if line == p.shown || line == "" || time.Now().Before(p.next) {
		return
	}
	p.shown = line
	if p.width > 0 {
		fmt.Fprintf(p.w, "\r\x1b[K%.*s", p.width-1, Printable(line))
		return
	}
	p.next = time.Now().Add(lineEvery)
	fmt.Fprintln(p.w, Printable(line))
}

// Clear makes way for other output.
func (p *Progress) Clear() {
	if p.width > 0 && p.shown != "" {
		fmt.Fprint(p.w, "\r\x1b[K")
		p.shown = ""
	}
}
