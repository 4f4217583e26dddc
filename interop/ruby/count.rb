# count.rb ADDR KEY sends pipelines of INCRs through redis-rb's cluster client.
require 'redis'

# It writes each command by itself, and repeats a pipeline of which a part is 20 ms late (docs/clients.md).
# So this counts how often the machine has held it up for that long.
module Lateness
  class << self
    attr_accessor :seen #: Integer
  end

  #: (untyped) -> untyped
  def call_pipeline(pipeline)
    @last_began = nil
    super
  end

  #: (untyped) -> untyped
  def write(command)
    began = Time.now
    super.tap { Lateness.seen += 1 if @last_began && Time.now - @last_began >= 0.02 }
  ensure
    @last_began = began
  end
end
Redis::Client.prepend(Lateness)
Lateness.seen = 0

addr, key = ARGV
redis = Redis.new(cluster: ["redis://#{addr}"])
count = pipelines = excused = 0
stop = Time.now + 10
while Time.now < stop
  Lateness.seen = 0
  counts = redis.pipelined { |pipeline| 100.times { pipeline.incr(key) } }
  count = (counts.first - 1).clamp(count, count + (100 * Lateness.seen))
  abort "after #{count} came #{counts}" unless counts == (count + 1..count + 100).to_a
  count += 100
  pipelines += 1
  excused += 1 if Lateness.seen.positive?
end
abort "#{excused} of #{pipelines} pipelines were sent too late to be checked" if excused * 2 >= pipelines
