// Indexer keeps a Bleve search index of every key in a Baton cluster.
//
// Each batch of the index holds both changes and the positions after them. The two are saved
// together or not at all, so every change takes effect exactly once, however the process dies.
// A position names its history, so an index of another cluster's data is refused.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"

	"example.com/baton/changes"
	"example.com/baton/examples/internal/example"
	"github.com/blevesearch/bleve/v2"
)

var (
	dir    = flag.String("dir", "index.bleve", "the index's folder")
	search = flag.String("search", "", "catch up, print the keys that match this query, and exit")
)

func main() { example.Main(run) }

func run(ctx context.Context, cfg changes.Config) error {
	ix, err := openIndex(*dir)
	if err != nil {
		return fmt.Errorf("open %s: %w", *dir, err)
	}
	defer ix.Close()

	cfg.From = changes.Snapshot // an index needs the present keys, not their past
	cfg.Resync = true           // and cannot undo, so a rollback brings a new snapshot
	cfg.UntilNow = cfg.UntilNow || *search != ""
	if cfg.Positions, err = ix.positions(); err != nil {
		return err
	}
	consumer, err := changes.Follow(ctx, cfg)
	if err != nil {
		return err
	}
	defer consumer.Close()

	for err == nil {
		var events []changes.Event
		if events, err = consumer.Poll(ctx); err == nil {
			err = ix.apply(events)
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if *search == "" {
		return ix.print(os.Stdout, bleve.NewMatchAllQuery())
	}
	return ix.print(os.Stdout, bleve.NewQueryStringQuery(*search))
}
