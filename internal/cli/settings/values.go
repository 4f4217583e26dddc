package settings

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// Size is a flag that holds a number of bytes, written as 512MiB, 4GB or 1024.
type Size int64

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	// The parser drops commas, so it would read 1,5GB as 15GB.
	if err != nil || n > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("want a size such as 512MiB or 1.5GB")
	}
	*s = Size(n)
	return nil
}

// String is exact, so that a remembered size does not drift.
func (s Size) String() string {
	n, unit := int64(s), ""
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if n == 0 || n%1024 != 0 {
			break
		}
		n, unit = n/1024, larger
	}
	return strconv.FormatInt(n, 10) + unit
}

// Type implements pflag.Value.
func (Size) Type() string { return "size" }

// Path is a flag that names a file or folder. It is kept absolute, so that it
// can be remembered. A relative one in a file starts from that file's folder.
type Path string

// Set implements pflag.Value.
func (p *Path) Set(text string) (err error) {
	if text != "" {
		text, err = filepath.Abs(text)
	}
	*p = Path(text)
	return err
}

func (p Path) String() string { return string(p) }

// Type implements pflag.Value.
func (Path) Type() string { return "path" }

// Addr is a flag that holds host:port, or nothing.
type Addr string

// JoinAddr returns the address of a host's port.
func JoinAddr(host string, port int) Addr { return Addr(net.JoinHostPort(host, strconv.Itoa(port))) }

// Set implements pflag.Value.
func (a *Addr) Set(text string) error {
	if host, port := Addr(text).Split(); text != "" && (port == 0 || strings.ContainsFunc(host, notInHost)) {
		return errors.New("want host:port, with a port from 1 to 65535")
	}
	*a = Addr(text)
	return nil
}

func notInHost(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`,/"@`, r) }

// Split returns the host and the port, which is zero if the address is malformed.
func (a Addr) Split() (host string, port int) {
	host, digits, err := net.SplitHostPort(string(a))
	n, badPort := strconv.ParseUint(digits, 10, 16)
	if err != nil || badPort != nil {
		return "", 0
	}
	return host, int(n)
}

func (a Addr) String() string { return string(a) }

// Type implements pflag.Value.
func (Addr) Type() string { return "host:port" }

// maxAddrs is above the largest cluster.
const maxAddrs = 4096

// Addrs is a flag that lists addresses, with commas between them. host:7000-7003
// stands for four. The flag may be repeated.
type Addrs []string

// Set implements pflag.Value.
func (a *Addrs) Set(text string) error {
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == ' ' }) {
		colon := strings.LastIndex(item, ":") + 1
		from, to, isRange := strings.Cut(item[colon:], "-")
		if !isRange {
			to = from
		}
		var first, last Addr
		if err := errors.Join(first.Set(item[:colon]+from), last.Set(item[:colon]+to)); err != nil || colon == 0 {
			return fmt.Errorf("%q is not host:port or host:port-port", item)
		}
		host, low := first.Split()
		_, high := last.Split()
		if high < low {
			return fmt.Errorf("the ports of %q run backwards", item)
		}
		if len(*a)+high-low >= maxAddrs {
			return fmt.Errorf("more than %d addresses", maxAddrs)
		}
		for port := low; port <= high; port++ {
			if addr := JoinAddr(host, port).String(); !slices.Contains(*a, addr) {
				*a = append(*a, addr)
			}
		}
	}
	return nil
}

func (a Addrs) String() string { return strings.Join(a, ",") }

// Type implements pflag.Value.
func (Addrs) Type() string { return "host:port,…" }

// decimal is a flag of whole numbers that reads 010 as ten, where pflag would read eight.
type decimal struct{ pflag.Value }

var leadingZeros = regexp.MustCompile(`\b0+(\d)`)

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1"))
}

func inDecimal(value pflag.Value) pflag.Value {
	if strings.HasPrefix(strings.TrimPrefix(value.Type(), "u"), "int") {
		return decimal{value}
	}
	return value
}

// UseDecimal makes the command line's whole numbers read as those of the other sources do.
func UseDecimal(flags *pflag.FlagSet) {
	flags.VisitAll(func(f *pflag.Flag) {
		if _, isList := f.Value.(pflag.SliceValue); !isList { // whose items pflag reads in decimal
			f.Value = inDecimal(f.Value)
		}
	})
}
