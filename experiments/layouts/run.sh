#!/bin/sh
# Prints one JSON line a run: three rounds, with the cases alternating.
# Needs Linux, and 4 GB under $TMPDIR on the disk to be measured.
set -eu
cd "$(dirname "$0")"
bin=$(mktemp)
trap 'rm "$bin"' EXIT
go build -o "$bin" .
export GOMAXPROCS=3
for _ in 1 2 3; do
	for mode in direct-fdatasync direct-dsync buffered-fdatasync buffered-dsync; do
		"$bin" -journal $mode
	done
	for pace in "-checkpoints 31" "-checkpoints 12 -rate 100000"; do
		"$bin" -layout none $pace
		for partitions in 51 1024; do
			for layout in files index pebble segments; do
				"$bin" -layout $layout -partitions $partitions $pace
			done
		done
	done
done
