// Fraud flags shoppers who hold too many seats at once.
//
// It is a named consumer: start several on one database and they share the partitions. It commits
// after the database does, so a crash repeats some changes, and a repeated hold or release leads
// to the same rows.
package main

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"

	"example.com/baton/changes"
	"example.com/baton/examples/internal/example"
	_ "modernc.org/sqlite"
)

var (
	path  = flag.String("db", "fraud.db", "the SQLite file that the processes share")
	name  = flag.String("name", "fraud", "the consumer's name; one for each database")
	limit = flag.Int("limit", 8, "flag a shopper who holds more seats than this")
)

const schema = `
	CREATE TABLE holds (seat BLOB PRIMARY KEY, part INTEGER, shopper BLOB, value BLOB, deadline INTEGER);
	CREATE INDEX holds_by_shopper ON holds (shopper);
	CREATE INDEX holds_by_part ON holds (part);
	CREATE TABLE owners (part INTEGER PRIMARY KEY, token INTEGER);`

func main() { example.Main(run) }

func run(ctx context.Context, cfg changes.Config) error {
	cfg.Name, cfg.Prefixes = *name, []string{"seat:"}
	cfg.From, cfg.Resync = changes.Snapshot, true // a rollback brings a new snapshot

	db, err := sql.Open("sqlite", "file:"+url.PathEscape(*path)+"?_txlock=immediate&_pragma=busy_timeout(60000)")
	if err != nil {
		return err
	}
	defer db.Close()
	if err := transact(db, func(tx *sql.Tx) error { return setUp(ctx, tx, cfg) }); err != nil {
		return fmt.Errorf("set up %s: %w", *path, err)
	}
	consumer, err := changes.Follow(ctx, cfg)
	if err != nil {
		return err
	}
	defer consumer.Close()
	if err := transact(db, func(tx *sql.Tx) error { return checkHistory(tx, consumer.History()) }); err != nil {
		return fmt.Errorf("%s: %w", *path, err)
	}

	for {
		events, err := consumer.Poll(ctx)
		if errors.Is(err, io.EOF) {
			return dump(db)
		}
		if err != nil {
			return err
		}
		if err := transact(db, func(tx *sql.Tx) error { return score(tx, events) }); err != nil {
			return err
		}
		if err := consumer.Commit(ctx); err != nil {
			return err
		}
	}
}

// setUp prepares a new database. Positions committed for an earlier one would skip seats.
func setUp(ctx context.Context, tx *sql.Tx, cfg changes.Config) error {
	var tables int
	if err := tx.QueryRow(`SELECT count(*) FROM sqlite_schema`).Scan(&tables); err != nil || tables > 0 {
		return err
	}
	if _, err := tx.Exec(schema); err != nil {
		return err
	}
	return changes.Forget(ctx, cfg)
}

// checkHistory ties the database to one cluster's data. A cluster that was created anew, even at
// the same addresses, knows nothing of the holds and tokens in it.
func checkHistory(tx *sql.Tx, history changes.ID) error {
	if _, err := tx.Exec(`CREATE TABLE IF NOT EXISTS source AS SELECT ? AS history`, history.String()); err != nil {
		return err
	}
	var stored string
	if err := tx.QueryRow(`SELECT history FROM source`).Scan(&stored); err != nil || stored == history.String() {
		return err
	}
	return fmt.Errorf("it is from history %s, and this cluster's is %v; remove it to start afresh", stored, history)
}

func score(tx *sql.Tx, events []changes.Event) error {
	for _, e := range events {
		// A deposed process may still hold a batch, which must not undo its successor's work.
		var newest uint64
		err := tx.QueryRow(`INSERT INTO owners VALUES (?, ?) ON CONFLICT DO UPDATE SET token = max(token, excluded.token)
			RETURNING token`, e.Partition, e.Token).Scan(&newest)
		if err != nil {
			return err
		}
		if e.Token < newest {
			continue
		}
		if e.Kind == changes.KindRollback || e.Kind == changes.KindSnapshotBegin {
			e.Changes = []changes.Change{{Op: changes.OpClear}}
		}
		for _, c := range e.Changes {
			if err := apply(tx, e.Partition, c); err != nil {
				return err
			}
		}
	}
	return nil
}

func apply(tx *sql.Tx, partition int, c changes.Change) (err error) {
	switch {
	case c.Op == changes.OpPut && c.Type == changes.TypeString:
		err = hold(tx, partition, c)
	case c.Op == changes.OpTouch:
		_, err = tx.Exec(`UPDATE holds SET deadline = ? WHERE seat = ?`, c.DeadlineMs, c.Key)
	case c.Op == changes.OpClear:
		_, err = tx.Exec(`DELETE FROM holds WHERE part = ?`, partition)
	default: // released, expired, or no longer a hold
		_, err = tx.Exec(`DELETE FROM holds WHERE seat = ?`, c.Key)
	}
	return err
}

func hold(tx *sql.Tx, partition int, c changes.Change) error {
	shopper, _, _ := bytes.Cut(c.Value, []byte(":"))
	if _, err := tx.Exec(`REPLACE INTO holds VALUES (?, ?, ?, ?, ?)`, c.Key, partition, shopper, c.Value, c.DeadlineMs); err != nil {
		return err
	}
	var seats int
	err := tx.QueryRow(`SELECT count(*) FROM holds WHERE shopper = ?`, shopper).Scan(&seats)
	if seats > *limit {
		slog.Warn("too many seats", "shopper", string(shopper), "seats", seats)
	}
	return err
}

func dump(db *sql.DB) error {
	rows, err := db.Query(`SELECT seat, value, deadline FROM holds`)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		put := changes.Change{Type: changes.TypeString}
		if err := rows.Scan(&put.Key, &put.Value, &put.DeadlineMs); err != nil {
			return err
		}
		if err := example.Dump(os.Stdout, put); err != nil {
			return err
		}
	}
	return rows.Err()
}

func transact(db *sql.DB, f func(*sql.Tx) error) error {
	tx, err := db.Begin()
	if err != nil {
		return err
	}
	if err := f(tx); err != nil {
		return errors.Join(err, tx.Rollback())
	}
	return tx.Commit()
}
