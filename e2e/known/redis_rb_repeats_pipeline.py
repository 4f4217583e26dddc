"""A move in the middle of a direct pipeline makes redis-rb's cluster client apply the first part twice."""

import subprocess

import rig

CLIENT = """
require 'redis'
redis, count, stop = Redis.new(cluster: ["redis://#{ARGV[0]}"]), 0, Time.now + 30
while Time.now < stop
  begin
    now = redis.pipelined { |p| 100.times { p.incr('tickets') } }.last
  rescue Redis::CommandError, Redis::Cluster::Node::ReloadNeeded  # the second if a move overtakes a redirect
    now = (redis.get('tickets').to_i rescue retry)
  end
  (puts now - count; exit) if now > count + 100
  count = now
end
puts 100
"""
addrs = rig.hosts(3)
rig.cluster(addrs, partitions=1)
client, moves = rig.spawn("ruby", "ruby", "-e", CLIENT, addrs[0], stdout=subprocess.PIPE), 0
while client.poll() is None:
    moves += 1
    rig.baton(addrs, "move", 0, f"n{moves % 3}")
added = int(client.stdout.read())
rig.finish(added > 100, f"after {moves} moves, a pipeline of 100 INCRs added {added}")
