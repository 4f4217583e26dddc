# Drives redis-rb for drivers/process.go, one request at a time. The types are RBS, in comments.

require 'json'
require 'redis'

#: (Hash[Symbol, untyped]) -> Redis
def connect(options)
  urls = options[:addrs].map { |addr| "redis://#{addr}" }
  login = { username: options[:user], password: options[:password] }.compact
  options[:cluster] ? Redis.new(cluster: urls, **login) : Redis.new(url: urls.first, **login)
end

#: (Redis, String, String) -> Array[Integer]
def watch(client, key, name)
  client.watch(key) do
    count = client.get(key).to_i + 1
    client.public_send(name, key) unless name.empty?
    client.multi { |multi| multi.set(key, count) } ? [count] : []
  end
end

#: (Redis, String, kind: String, name: String, keys: Array[String], args: Array[String]) -> untyped
def send_request(client, script, kind:, name:, keys:, args:)
  name = name.downcase
  args = [[args]] if name == 'zadd' # a list of pairs, for which it returns a count
  each = proc { |batch| keys.each { |key| batch.public_send(name, key, *args) } }
  case kind
  when 'command' then client.public_send(name, *keys, *args)
  when 'watch' then watch(client, keys.first, name)
  when 'script' then client.eval(script, keys: keys, argv: [name, *args])
  when 'pipeline' then client.pipelined(&each)
  when 'transaction' then client.multi(&each)
  end
end

$stdout.sync = true
client = connect(JSON.parse(ARGV[0], symbolize_names: true))
$stdin.each_line do |line|
  request = JSON.parse(line, symbolize_names: true)
  answer = { id: request.delete(:id) }
  begin
    answer[:reply] = send_request(client, ARGV[1], **request)
  rescue Redis::BaseError => e
    answer[:error] = e.inspect
  end
  puts answer.to_json
end
