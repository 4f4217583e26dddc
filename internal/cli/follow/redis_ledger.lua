-- Writes to the ledger. See redis_ledger.go. KEYS are the history's key, the ways and the places.
if ARGV[1] == 'places' then -- then, for each: its field, its token and its text
  for at = 2, #ARGV, 3 do
    local token, old = tonumber(ARGV[at + 1]), redis.call('HGET', KEYS[3], ARGV[at])
    if token == 0 or not old or tonumber(string.match(old, '^{"token":(%d+)')) <= token then
      redis.call('HSET', KEYS[3], ARGV[at], ARGV[at + 2])
    end
  end
  return 0
end

-- 'ways', the history, the id for a new ledger, and then for each: its field and its text, or '' to remove it.
-- The reply is the ledger's id.
local id, sign = ARGV[3], redis.call('GET', KEYS[1])
if sign then
  id = string.match(sign, '%+ledger(.*)') or ''
else
  redis.call('DEL', KEYS[2], KEYS[3])
end
redis.call('SET', KEYS[1], ARGV[2] .. '+ledger' .. id)
for at = 4, #ARGV, 2 do
  if ARGV[at + 1] == '' then
    redis.call('HDEL', KEYS[2], ARGV[at])
  else
    redis.call('HSET', KEYS[2], ARGV[at], ARGV[at + 1])
  end
end
return id
