"""Keeps PostgreSQL tables equal to the cluster, applying each change exactly once. Run as many as you need:

    baton follow --name postgres --resync -- python3 postgres.py postgresql://HOST/DATABASE

Keys and values may be binary, so they are bytea. Read text with convert_from(key, 'UTF8').
"""
import base64
import hashlib
import json
import sys
from typing import Any

import psycopg

Line = dict[str, Any]
Database = psycopg.Connection[tuple[Any, ...]]

# Rows are found by a hash, since an index cannot hold a long key.
SCHEMA = """
SELECT pg_advisory_xact_lock(hashtext('baton')); -- IF NOT EXISTS fails when two processes start at once
CREATE TABLE IF NOT EXISTS baton_partitions (
    partition int PRIMARY KEY, history text NOT NULL, token numeric NOT NULL DEFAULT 0, seq bigint NOT NULL DEFAULT 0);
CREATE TABLE IF NOT EXISTS baton_keys (
    partition int, id bytea, key bytea NOT NULL, type text NOT NULL, deadline bigint,
    string bytea, list bytea[], PRIMARY KEY (partition, id));
CREATE TABLE IF NOT EXISTS baton_members ( -- of hashes, sets and sorted sets
    partition int, id bytea, member_id bytea, member bytea NOT NULL, value bytea NOT NULL,
    PRIMARY KEY (partition, id, member_id), FOREIGN KEY (partition, id) REFERENCES baton_keys ON DELETE CASCADE);
"""

# Without these, a connection to a machine that has been reset stays silent for two hours.
TIMEOUTS: dict[str, Any] = {"connect_timeout": 10, "keepalives_idle": 5, "keepalives_interval": 2, "tcp_user_timeout": 15_000}


def apply_change(db: Database, line: Line) -> None:
    def raw(text: str) -> bytes:
        return base64.b64decode(text) if line.get("encoding") else text.encode()

    op, kind, value, deadline = line["op"], line.get("value_type"), line.get("value"), line.get("deadline") or None
    if op == "clear":
        return drop_partition(db, line["partition"])
    key = raw(line["key"])
    row = (line["partition"], hashlib.sha256(key).digest())
    if op == "touch":
        db.execute("UPDATE baton_keys SET deadline = %s WHERE (partition, id) = (%s, %s)", (deadline, *row))
        return
    if op != "patch":
        db.execute("DELETE FROM baton_keys WHERE (partition, id) = (%s, %s)", row)
    if op in ("delete", "expire"):
        return
    elements = [raw(element) for element in value or []] if kind == "list" else None
    if op == "put":
        string = raw(line["value"]) if kind == "string" else None
        db.execute("INSERT INTO baton_keys VALUES (%s, %s, %s, %s, %s, %s, %s)", (*row, key, kind, deadline, string, elements))
    elif kind == "list":
        db.execute("UPDATE baton_keys SET list = list[:%s] || %s::bytea[] || list[%s:] WHERE (partition, id) = (%s, %s)",
                   (line["index"], elements, line["index"] + line["remove"] + 1, *row))
    for name, text in value.items() if isinstance(value, dict) else ():
        member = (*row, hashlib.sha256(raw(name)).digest())
        db.execute("DELETE FROM baton_members WHERE (partition, id, member_id) = (%s, %s, %s)", member)
        if text is not None:
            db.execute("INSERT INTO baton_members VALUES (%s, %s, %s, %s, %s)", (*member, raw(name), raw(text)))


def drop_partition(db: Database, partition: int) -> None:
    db.execute("DELETE FROM baton_keys WHERE partition = %s", (partition,))


def claim(db: Database, batch: dict[int, list[Line]]) -> None:
    """Gives each partition a row that no deposed process has locked. One that froze in a batch would keep its locks for good."""
    partitions, tokens = list(batch), [max(line["token"] for line in lines) for lines in batch.values()]
    history = batch[partitions[0]][0]["history"]
    if db.execute("SELECT 1 FROM baton_partitions WHERE history <> %s", (history,)).fetchone():
        sys.exit("these tables hold another cluster's keys: drop them or use another database, and run baton forget on this name")
    db.execute("""SELECT pg_terminate_backend(pid) FROM unnest(%s::int[], %s::numeric[]) AS mine (partition, token)
        JOIN baton_partitions p USING (partition) JOIN pg_stat_activity ON backend_xid = p.xmax WHERE p.token < mine.token""", (partitions, tokens))
    db.execute("""INSERT INTO baton_partitions SELECT unnest(%s::int[]), %s EXCEPT SELECT partition, history FROM baton_partitions
        ORDER BY 1 ON CONFLICT DO NOTHING""", (partitions, history))


def apply_partition(db: Database, partition: int, lines: list[Line]) -> None:
    # This locks the partition's row until the commit, so a process that it has deposed cannot write in between.
    [(token, seq)] = db.execute("SELECT token, seq FROM baton_partitions WHERE partition = %s FOR UPDATE", (partition,))
    for line in lines:
        if line["token"] < token:
            continue
        token = line["token"]
        if line["type"] in ("rollback", "snapshot-begin"):  # with --resync, every rollback goes to 0
            drop_partition(db, partition)
            seq = 0
        elif line["type"] == "snapshot":
            apply_change(db, line)
        elif line["type"] == "snapshot-end":
            seq = line["seq"]
        elif line["type"] == "change" and line["seq"] > seq:
            apply_change(db, line)
            seq = line["seq"]
    db.execute("UPDATE baton_partitions SET token = %s, seq = %s WHERE partition = %s", (token, seq, partition))


def main() -> None:
    # On any error it exits, and baton follow starts it again.
    db = psycopg.connect(sys.argv[1], autocommit=True, client_encoding="utf8", **TIMEOUTS)
    db.execute(SCHEMA)
    batch: dict[int, list[Line]] = {}
    for text in sys.stdin.buffer:
        if not text.endswith(b"\n"):
            break
        line = json.loads(text)
        if line["type"] != "batch":
            batch.setdefault(line["partition"], []).append(line)
            continue
        if batch:
            claim(db, batch)
        with db.pipeline(), db.transaction():
            for partition in sorted(batch):  # in one order, so that two processes cannot deadlock
                apply_partition(db, partition, batch[partition])
        batch.clear()
        print("ack", line["number"], flush=True)


main()
