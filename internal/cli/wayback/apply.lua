-- Applies some changes to the keys of one group, once. See apply.go.
-- KEYS[1] is the group's marker. ARGV has what that must hold, what it is to hold, and then steps, each behind
-- its count of words (see stepList). The reply is 1, or 0 for another marker, or the keys that are not as the changes need them.
if (redis.call('GET', KEYS[1]) or '') ~= ARGV[1] then return 0 end

local function push(command, key, list, first, last)
  local step, part = command == 'LPUSH' and -1 or 1, {}
  if step < 0 then first, last = last, first end
  for i = first, last, step do
    part[#part + 1] = list[i]
    if #part == 1000 or i == last then
      redis.call(command, key, unpack(part))
      part = {}
    end
  end
end

-- Redis can remove from the middle of a list only by value, so such elements are first set to a tombstone.
-- One LREM in the cluster gives many splices, each before the last, whose tombstones are swept together.
local tombstone, graves = 'baton:follow:' .. redis.sha1hex(ARGV[2]), nil

local function sweep()
  if graves then
    local fromTail = 2 * graves.lowest > redis.call('LLEN', graves.key)
    redis.call('LREM', graves.key, fromTail and -graves.count or graves.count, tombstone)
    graves = nil
  end
end

-- Does a splice that lengthens the list by at most one element, and not at its head.
local function spliceInPlace(key, index, remove, first, last)
  for i = index, index + remove - 1 do
    redis.call('LSET', key, i, first <= last and ARGV[first] or tombstone)
    if first > last then
      graves = graves or {key = key, count = 0, lowest = i}
      graves.count, graves.lowest = graves.count + 1, math.min(graves.lowest, i)
    end
    first = first + 1
  end
  if first <= last then
    sweep()
    local pivot = redis.call('LINDEX', key, index + remove - 1)
    redis.call('LSET', key, index + remove - 1, tombstone)
    redis.call('LINSERT', key, 'AFTER', tombstone, ARGV[first])
    redis.call('LSET', key, index + remove - 1, pivot)
  end
end

-- Removes some elements at an index, and inserts ARGV[first..last]. Near an end of the list it moves that
-- out of the way, and never leaves the list empty meanwhile, which would lose its deadline.
local function splice(key, index, remove, first, last)
  if graves and (graves.key ~= key or index + remove > graves.lowest) then sweep() end
  local inserts, moved = last - first + 1, math.min(index, redis.call('LLEN', key) - index - remove)
  -- LINSERT searches from the head, and passes some tens of elements in the time that moving one takes.
  local cheaper = inserts <= remove or inserts == remove + 1 and index < 50 * moved
  if remove == 1 and inserts == 1 or remove + inserts < moved and cheaper then
    return spliceInPlace(key, index, remove, first, last)
  end
  sweep()
  if index < redis.call('LLEN', key) - index - remove then
    local head = index > 0 and redis.call('LRANGE', key, 0, index - 1) or {}
    redis.call('LTRIM', key, index + remove, -1)
    push('LPUSH', key, ARGV, first, last)
    push('LPUSH', key, head, 1, #head)
  elseif index > 0 then
    local tail = redis.call('LRANGE', key, index + remove, -1)
    redis.call('LTRIM', key, 0, index - 1)
    push('RPUSH', key, ARGV, first, last)
    push('RPUSH', key, tail, 1, #tail)
  else
    push('RPUSH', key, ARGV, first, last)
    redis.call('LTRIM', key, remove, -1)
  end
end

local missing, at, key = {}, 3, nil
local function miss()
  if missing[#missing] ~= key then missing[#missing + 1] = key end
end

while at <= #ARGV do
  local count = tonumber(ARGV[at])
  local last, step = at + math.abs(count), ARGV[at + 1]
  if count < 0 then ARGV[at + 2] = key else key = ARGV[at + 2] end
  if step ~= 'splice' then sweep() end
  if step == 'need-key' then
    local found, wanted = redis.call('TYPE', key).ok, ARGV[last]
    if found == 'none' or wanted ~= 'none' and found ~= wanted then miss() end
  elseif step == 'need-bytes' then -- a HyperLogLog's differ by server, and even PFCOUNT changes Redis's
    if redis.pcall('GETRANGE', key, 0, 3) == 'HYLL' then miss() end
  elseif step == 'need-field' then
    if redis.pcall('HEXISTS', key, ARGV[last]) ~= 1 then miss() end
  elseif step == 'need-entry' then
    if not redis.pcall('XRANGE', key, ARGV[last], ARGV[last])[1] then miss() end
  elseif step == 'begin' then
    if #missing > 0 then return missing end
    redis.call('SET', KEYS[1], 'torn') -- Redis undoes nothing if a later step fails
  elseif step == 'HPEXPIREAT' then
    if redis.pcall(unpack(ARGV, at + 1, last)).err then -- Redis, unlike Valkey, takes none after the year 4199
      redis.call(step, key, math.min(tonumber(ARGV[at + 3]), 2 ^ 46 - 1), unpack(ARGV, at + 4, last))
    end
  elseif step == 'group' then
    local place = {key, ARGV[at + 3], ARGV[at + 4], 'ENTRIESREAD', ARGV[last]}
    if redis.pcall('XGROUP', 'SETID', unpack(place)).err then redis.call('XGROUP', 'CREATE', unpack(place)) end
  elseif step == 'splice' then
    splice(key, tonumber(ARGV[at + 3]), tonumber(ARGV[at + 4]), at + 5, last)
  else
    redis.call(unpack(ARGV, at + 1, last))
  end
  at = last + 1
end
sweep()
redis.call('SET', KEYS[1], ARGV[2])
return 1
