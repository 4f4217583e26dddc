// Package example holds what the examples share and does not teach anything: flags and the dump.
package example

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"flag"
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"unicode/utf8"

	"example.com/baton/changes"
)

// Main parses the flags and calls run, whose context ends on SIGINT or SIGTERM. --dump sets
// UntilNow.
func Main(run func(context.Context, changes.Config) error) {
	addr := flag.String("addr", "127.0.0.1:7000", "one or more nodes, as host:port,…; the password is $BATON_PASSWORD")
	dump := flag.Bool("dump", false, "catch up, print every key as a line of JSON, and exit")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, changes.Config{
		Addrs: strings.Split(*addr, ","), Password: os.Getenv("BATON_PASSWORD"), UntilNow: *dump, Logger: slog.Default(),
	})
	if err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
	stop()
}

// Dump prints a key, given as the put that would make it. If any of its strings is not UTF-8,
// they are all base64, as in `baton follow --json`.
func Dump(w io.Writer, put changes.Change) error {
	binary := false
	line := dumpLine(put, func(b []byte) string {
		binary = binary || !utf8.Valid(b)
		return string(b)
	})
	if binary {
		line = dumpLine(put, base64.StdEncoding.EncodeToString)
		line["encoding"] = "base64"
	}
	return json.NewEncoder(w).Encode(line)
}

func dumpLine(put changes.Change, text func([]byte) string) map[string]any {
	var value any
	switch put.Type {
	case changes.TypeString:
		value = text(put.Value)
	case changes.TypeList:
		var elements []string
		for _, element := range put.Elements {
			elements = append(elements, text(element))
		}
		value = elements
	default:
		members := map[string]string{}
		for _, m := range put.Members {
			members[text(m.Name)] = text(m.Value)
		}
		value = members
	}
	return map[string]any{"key": text(put.Key), "type": put.Type.String(), "value": value, "deadline": put.DeadlineMs}
}
