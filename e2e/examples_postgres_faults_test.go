//go:build interop

package e2e_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// storeInPostgres gives a new process of the sink one batch with one change, and returns all that it prints.
func storeInPostgres(t *testing.T, url, history string, partition, token int) string {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	sink := exec.CommandContext(ctx, "/usr/bin/python3", "../examples/postgres.py", url)
	sink.Stdin = strings.NewReader(fmt.Sprintf(
		`{"type":"change","history":%q,"partition":%d,"token":%d,"seq":%[3]d,"op":"put","key":"é","value_type":"string","value":"v"}`+"\n"+
			`{"type":"batch","number":1}`+"\n", history, partition, token))
	out, err := sink.CombinedOutput()
	if err != nil {
		return fmt.Sprintf("%s%v", out, err)
	}
	return string(out)
}

func wantStored(t *testing.T, said string) {
	t.Helper()
	if said != "ack 1\n" {
		t.Fatalf("the sink said: %s", said)
	}
}

func psql(t *testing.T, url, statement string) string {
	return strings.TrimSpace(string(succeeds(exec.Command("psql", url, "-At", "-c", statement).Output())(t)))
}

func TestThePostgreSQLSinkEndsTheTransactionOfAProcessThatItDeposes(t *testing.T) {
	url := startPostgres(t)
	wantStored(t, storeInPostgres(t, url, "a", 0, 1))
	wantStored(t, storeInPostgres(t, url, "a", 1, 1))
	const held = "SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND wait_event = 'PgSleep'"
	for partition := range 2 { // as a frozen process leaves its batch
		frozen := exec.Command("psql", url, "-c", fmt.Sprintf("UPDATE baton_partitions SET seq = seq WHERE partition = %d; SELECT pg_sleep(600)", partition))
		noError(t, frozen.Start())
		t.Cleanup(func() { _ = frozen.Process.Kill(); _ = frozen.Wait() })
	}
	soon(t, "both to hold their rows", func() bool { return psql(t, url, held) == "2" })
	wantStored(t, storeInPostgres(t, url, "a", 0, 2))
	if left := psql(t, url, held); left != "1" {
		t.Errorf("%s transactions are left, and that of the other partition should be", left)
	}
}

func TestThePostgreSQLSinkStoresNothingBesideAnotherClustersKeys(t *testing.T) {
	url := startPostgres(t)
	wantStored(t, storeInPostgres(t, url, "trial", 0, 1))
	if said := storeInPostgres(t, url, "real", 1, 2); strings.Contains(said, "ack 1") || !strings.Contains(said, "baton forget") {
		t.Errorf("the sink said: %s", said)
	}
	wantStored(t, storeInPostgres(t, url, "trial", 1, 3))
}

// That is what initdb chooses where there is no locale.
func TestThePostgreSQLSinkTakesADatabaseInSQLASCII(t *testing.T) {
	url := startPostgres(t)
	psql(t, url, "CREATE DATABASE plain ENCODING 'SQL_ASCII' TEMPLATE template0")
	wantStored(t, storeInPostgres(t, strings.Replace(url, "///postgres", "///plain", 1), "a", 0, 1))
}
