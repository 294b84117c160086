local free, timers, held, inbox, alarm = KEYS[1], KEYS[2], KEYS[3], KEYS[4], KEYS[5]
local time = redis.call('TIME')
local now, patience = time[1] * 1000 + time[2] / 1000, ARGV[1]
local offers = {}

-- choose returns the nearest free driver who has not been asked, and adds her to those. If all have been, it begins again.
local function choose(trip, asked)
  local near = redis.call('GEOSEARCH', free, 'FROMLONLAT', trip.Lon, trip.Lat, 'BYRADIUS', 10, 'km', 'ASC', 'COUNT', math.min(#asked + 1, 20))
  local wasAsked = {}
  for _, driver in ipairs(asked) do wasAsked[driver] = true end
  for _, driver in ipairs(near) do
    if not wasAsked[driver] then return driver, {driver, unpack(asked)} end
  end
  return near[1], {near[1]}
end

-- The timer is the record. An alarm only wakes whoever listens for its expiry.
local function startTimer(trip, offer)
  redis.call('ZADD', timers, now + patience, offer)
  if alarm then redis.call('SET', alarm .. trip.ID, '', 'PX', patience) end
end

-- claim takes a driver, starts a timer and tells the driver. The offer takes the place of an overdue one, if that is given.
local function claim(trip, asked, overdue)
  local driver, nowAsked = choose(trip, asked)
  if not driver then return false end
  local offer = cjson.encode({Trip = trip, Driver = driver, Asked = nowAsked})
  if overdue then redis.call('ZREM', timers, overdue) end
  redis.call('ZREM', free, driver)
  redis.call('HSET', held, driver, offer)
  startTimer(trip, offer)
  redis.call('XADD', inbox .. driver, 'MAXLEN', 100, '*', 'offer', offer)
  table.insert(offers, offer)
  return true
end

if ARGV[2] then
  claim(cjson.decode(ARGV[2]), {})
else
  -- An overdue offer stands until there is a free driver, so no trip is dropped.
  for _, overdue in ipairs(redis.call('ZRANGE', timers, '-inf', now, 'BYSCORE', 'LIMIT', 0, 20)) do
    local last = cjson.decode(overdue)
    if not claim(last.Trip, last.Asked or {}, overdue) then startTimer(last.Trip, overdue) end
  end
end
return offers
