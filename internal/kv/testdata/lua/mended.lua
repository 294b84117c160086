-- These do what they do in Redis only from the fifth level on.

-- A loop's condition begins with a jump.
local n, log = 0, {} while (false and 0 or n) ~= 3 do n = n + 1 log[#log + 1] = n end return log
local n, log = 0, {} if n == 0 then log[1] = 'before' end while (nil or n) ~= 3 do n = n + 1 log[#log + 1] = n end return log
local n, t, u = 0, {}, {1, 2, 3} while (false and t or u)[n + 1] do n = n + 1 end return n

-- A call changes a variable that is to its left.
local n, t = 0, {} local function take() n = n + 1 return n end t[n] = take() t[n] = take() return show(t)
local n, t = 0, {} local function take() n = n + 1 return n end t[n], t.x = take(), take() t[n], n = take(), 9 return show(t, n)
local n = 0 local function take() n = n + 1 return n end return show(n == take(), n < take(), n >= take(), n % take(), n ^ take(), n .. take(), {[n] = take()})
local n = 0 local function take() n = n + 1 return n end return show((n) == take(), (true and n) - take(), (nil or n) == take(), (n or 1) == take())
local t = {} local old = t local function renew() t = {} return 1 end local function set() t.x = renew() end set() return show(old, t)
local n = 0 local function take() n = n + 1 return n end pcall(function() for i = {}, take() do end end) return n

-- The table of globals.
return show(getmetatable(_G))
return _G.nothing
return show(rawget(_G, 'nothing'), _G.KEYS, pcall(function() return _G[1] end))
return _G[true]

-- Spelling.
return 1 --[=== heading ===]
return show(0x1p4, 0xAP1, '\255\0012', "--[=", [==[ ]] "\300" ]==]) --[[ "\300" ]]
return "\300"
return type(tonumber('-nan'))
local a = 1returna
