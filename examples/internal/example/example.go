// Package example holds what the examples share, which teaches nothing: flags, the printing of keys and a measure of lag.
package example

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"unicode/utf8"

	"example.com/baton/changes"
)

var listener net.Listener

// Main parses the flags, prints the address at which it serves HTTP, and calls run, whose context ends on SIGINT or SIGTERM.
func Main(name, prefixes string, run func(context.Context, changes.Config) error) {
	addr := flag.String("addr", "127.0.0.1:7000", "one or more nodes, as host:port,…; the password is $BATON_PASSWORD")
	listen := flag.String("listen", "127.0.0.1:0", "where to serve HTTP, to anyone who can reach it")
	flag.StringVar(&name, "name", name, "the consumer's name")
	flag.StringVar(&prefixes, "prefix", prefixes, "follow the keys with these prefixes, as a,b,…; empty for all")
	flag.Parse()
	var err error
	if listener, err = net.Listen("tcp", *listen); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("http://%s\n", listener.Addr())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = run(ctx, changes.Config{
		Addrs: strings.Split(*addr, ","), Password: os.Getenv("BATON_PASSWORD"), Logger: slog.Default(),
		Name: name, Prefixes: strings.FieldsFunc(prefixes, func(r rune) bool { return r == ',' }),
	})
	if err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
	stop()
}

// Serve answers a GET of path with a line of JSON for each key that find returns for the owned partitions, given
// the parameter q. A key is the put that would make it. If any of its strings is not UTF-8, they are all base64.
func Serve(consumer *changes.Consumer, path string, find func(partition int, q string) []changes.Change) {
	owned := func() (partitions []int) {
		for p := range consumer.PartitionCount() {
			if consumer.OwnsPartition(p) {
				partitions = append(partitions, p)
			}
		}
		return partitions
	}
	http.HandleFunc("GET /lag", func(w http.ResponseWriter, _ *http.Request) { serveLag(w, owned()) })
	http.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/x-ndjson")
		for _, p := range owned() {
			for _, put := range find(p, r.FormValue("q")) {
				if json.NewEncoder(w).Encode(describe(put)) != nil {
					return
				}
			}
		}
	})
	go func() { log.Fatal(http.Serve(listener, nil)) }()
}

func describe(put changes.Change) map[string]any {
	binary := false
	line := dumpLine(put, func(b []byte) string {
		binary = binary || !utf8.Valid(b)
		return string(b)
	})
	if binary {
		line = dumpLine(put, base64.StdEncoding.EncodeToString)
		line["encoding"] = "base64"
	}
	return line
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
