# Sidekiq on default options, for applications_test.go. The address names a database. A request
# fails unless a job for each of its keys runs once. The types are RBS, in comments.

require 'json'
require 'sidekiq'
require 'sidekiq/launcher'

ENV['REDIS_URL'] = "redis://#{JSON.parse(ARGV[0])['addrs'].first}"
Redis.silence_deprecations = true

TROUBLES = [] #: Array[String]
AWAITED = {} #: Hash[String, Queue]

# Sidekiq logs an error and carries on.
Sidekiq.logger = Logger.new(nil)
Sidekiq.logger.singleton_class.class_eval do
  %i[warn error].each { |level| define_method(level) { |text| TROUBLES << text.to_s } }
end

class Work
  include Sidekiq::Worker

  #: (String) -> void
  def perform(key)
    (AWAITED.delete(key) or raise "#{key} ran twice") << key
  end
end

#: (Array[String]) -> void
def use_sidekiq(keys)
  done = Queue.new
  keys.each_with_index do |key, i|
    AWAITED[key] = done
    Work.set(queue: i.even? ? 'default' : 'urgent').perform_async(key)
  end
  keys.each { done.pop }
end

Sidekiq.redis = { size: 20 } # as in a server, which has a connection for each of its threads
Sidekiq::Launcher.new(Sidekiq.options.merge(queues: %w[urgent default], identity: 'interop')).run

$stdout.sync = true
$stdin.each_line do |line|
  Thread.new(JSON.parse(line)) do |request|
    begin
      use_sidekiq(request['keys'])
    rescue StandardError => e
      TROUBLES << e.inspect
    end
    $stdout.write "#{{ id: request['id'], error: TROUBLES.first }.to_json}\n"
  end
end
