local free, timers, inbox = KEYS[1], KEYS[2], KEYS[3]
local time = redis.call('TIME')
local now, patience = time[1] * 1000 + time[2] / 1000, ARGV[1]
local offers = {}

-- claim takes the nearest free driver, starts a timer and tells the driver.
local function claim(trip)
  local driver = redis.call('GEOSEARCH', free, 'FROMLONLAT', trip.Lon, trip.Lat, 'BYRADIUS', 10, 'km', 'ASC', 'COUNT', 1)[1]
  if not driver then return false end
  local offer = cjson.encode({Trip = trip, Driver = driver})
  redis.call('ZREM', free, driver)
  redis.call('ZADD', timers, now + patience, offer)
  redis.call('XADD', inbox .. driver, 'MAXLEN', 100, '*', 'offer', offer)
  table.insert(offers, offer)
  return true
end

if ARGV[2] then
  claim(cjson.decode(ARGV[2]))
else
  -- An overdue offer stands until there is another driver, so no trip is dropped.
  for _, overdue in ipairs(redis.call('ZRANGE', timers, '-inf', now, 'BYSCORE', 'LIMIT', 0, 20)) do
    local replaced = claim(cjson.decode(overdue).Trip)
    if replaced then redis.call('ZREM', timers, overdue) else redis.call('ZADD', timers, now + patience, overdue) end
  end
end
return offers
