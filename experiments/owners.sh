#!/usr/bin/env bash
# Compares shared partitions with partitions that each belong to one worker.
#
# A worker that owns its partitions, journal and links, and gets each request directly, is a node with
# one worker. So three machines of K cores run one node of K workers each, or K nodes of one worker each.
#
# usage: owners.sh BATON DIR K FIRST_CORE LOAD_CORES
set -euo pipefail
baton=$1 dir=$2 k=$3 first=$4 load=$5
pids=()
trap 'kill -9 "${pids[@]}"; rm -rf "$dir"' EXIT

# start PORT NODES_PER_MACHINE
start() {
	local workers=$((k / $2)) machine i core port addrs=()
	for machine in 0 1 2; do
		for ((i = 0; i < $2; i++)); do
			core=$((first + machine * k + i * workers)) port=$(($1 + machine * $2 + i))
			taskset -c "$core-$((core + workers - 1))" "$baton" serve --dir "$dir/$port" --listen "127.0.0.1:$port" --zone "z$machine" \
				--workers "$workers" --history-budget $((1024 / $2))MiB --journal-size 128MiB --failure-timeout 2s 2>/dev/null &
			pids+=($!) addrs+=("127.0.0.1:$port")
		done
	done
	sleep 2
	"$baton" init --addr "$(IFS=, && echo "${addrs[*]}")" >/dev/null 2>&1
}
start 21000 1
start 21100 "$k"

while read -r name flags; do
	for round in 1 2 3; do
		for design in shared:21000 owners:21100; do
			# shellcheck disable=SC2086
			echo "$name $round ${design%:*} $(taskset -c "$load" "$baton" bench kv --addr "127.0.0.1:${design#*:}" --keys 300000 --duration 2s --json $flags 2>/dev/null | tr -d ' \n')"
		done
	done
done <<END
writes-pipelined --writes 100 --connections $((12 * k)) --pipeline 64
mixed-pipelined --writes 30 --connections $((24 * k)) --pipeline 64
mixed --writes 30 --connections $((256 * k)) --pipeline 1
hot-tag --family hold --writes 100 --connections $((128 * k)) --pipeline 1
END
