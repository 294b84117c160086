-- Each line is a script that must be stopped, having taken time and memory in proportion to its price.
-- big is a string of a megabyte, and twin another that is equal to it. See hostile_test.go.

-- Steps.
while true do end
local x = 0.5 while true do x = x * 1.0001 + 1000 end
for i = 1, 2, 0 do end for i = 2, 1, 0 do end
while true do pcall(function() while true do end end) end
while true do xpcall(function() while true do end end, function() while true do end end) end
local function f() return f() end f()
while true do pcall(error, 'x') end
while true do pcall(function() local t; return t.x end) end
while true do redis.pcall('ping') end
while true do local _ = redis.call end
local a, b = 1, 2 while true do a, b = b, a; a, b = b, a; a, b = b, a; a, b = b, a end
local i = 0 while i < 1e99 do i = i + 1 end

-- Depth.
local function f() return 1 + f() end f()
local function f() pcall(f) pcall(f) end f()
local t = setmetatable({}, {__index = function(t, k) return t[k] + 1 end}) return t.x
local function f() string.gsub('x', 'x', f) end f()
local function f() table.sort({1, 2}, f) end f()
local function f(...) return f(1, ...) end f()
local function f(n, ...) if n == 0 then return ... end return 1, f(n - 1, ...) end while true do f(3, unpack({}, 1, 7000)) end
local function f(...) while true do select('#', ...) end end f(unpack({}, 1, 7000))
local function f(...) while true do local t = {...} end end f(unpack({}, 1, 7000))
local function f(n) local a, b, c, d, e, g, h, i, j, k = 1; local function keep() return a, b, c, d, e, g, h, i, j, k end; if n > 0 then f(n - 1) end while true do keep() end end f(500)
local t = {} for i = 1, 98 do t = setmetatable({}, {__index = t}) end while true do local _ = t.x end
local t = {} t[1] = t return t
local t = {} for i = 1, 100 do t = {t, t} end return t
local t = {} for i = 1, 100 do t = {t, t} end return cjson.encode(t)
local t = {} for i = 1, 15 do t = {t, t, t, t, t, t} end return cmsgpack.pack(t)
while true do pcall(cjson.decode, ('['):rep(5000)) end
while true do pcall(cmsgpack.unpack, ('\145'):rep(5000)) end
while true do pcall(string.match, big, ('.?'):rep(5000)) end

-- Memory.
local s = 'x' while true do s = s .. s end
return ('x'):rep(2 ^ 31)
return big:rep(2 ^ 31)
local t = {} while true do t[#t + 1] = big .. #t end
local t = {} for i = 1, 1e9 do t[i] = i end
local t = {} for i = 1, 1e9 do t[i * 1000] = i end
local t = {} for i = 1, 1e9 do t['k' .. i] = i end
local t while true do t = {t} end
local t while true do t = {next = t, a = 1, b = 2, c = 3, d = 4, e = 5, f = 6, g = 7, h = 8} end
local f while true do local g = f; f = function() return g end end
while true do tostring({}) end
return table.concat({big, big, big, big, big, big, big, big, big})
return (big:gsub('.', big))
return string.format(('%s'):rep(9), big, big, big, big, big, big, big, big, big)
local t = {} for i = 1, 1e4 do t[i] = big end return t
local t = {} for i = 1, 7000 do t[i] = big end redis.call(unpack(t))
return struct.pack('!1073741824' .. ('bi32'):rep(1e6), unpack({}, 1, 1))
local s = '[' .. ('{},'):rep(1e5) .. '1]' while true do cjson.decode(s) end
local s = '\221\0\15\0\0' .. ('\128'):rep(1e6) while true do cmsgpack.unpack(s) end
while true do pcall(error, big) end
while true do pcall(assert, false, big) end

-- Single operations that are long.
while true do local _ = big == twin end
while true do local _ = big < twin end
local t = {[big] = 1} while true do local _ = t[twin] end
local t = {} for i = 1, 8 do t[big:sub(2) .. i] = i end while true do local _ = t[twin] end
local t = {[big] = 1} for i = 1, 1e9 do t[-i] = 1; t[-i] = nil end
local t = {} for i = 1, 2e4 do t[-i] = 1 end for i = 1, 2e4 do t[-i] = nil end while true do next(t) end
local t = {} for i = 1, 5e4 do t[i] = 1 end while true do table.insert(t, 1, 1) end
local t = {} for i = 1, 5e4 do t[i] = 1 end for i = 1, 5e4 - 1 do t[i] = nil end while true do next(t) end
table.insert({}, -2 ^ 31, 1)
table.concat(setmetatable({}, {}), '', 1, 2 ^ 31)
local t = {} for i = 1, 2e4 do t[i] = -i end while true do table.sort(t) end
local t = {} for i = 1, 100 do t[i] = i % 2 == 0 and big or twin end while true do table.sort(t) end
local digits = ('1'):rep(1e6) while true do local _ = digits + 1 end
local half = '0.' .. ('0'):rep(300) .. '24703282292062327208828439643411068618252990130716238221279284125033775362510437593264991818081799618989828234772285886546332835517796989819938739800539093906315035659515570226392290858392449105184435931802849936536152500319370457678249' while true do tonumber(half) end
while true do tonumber('4.9406564584124654e-324') end
local zeros = ('0'):rep(1e6) while true do tonumber(zeros, 2) end
while true do local _ = 1e308 % 3e-308, math.fmod(1e308, 3e-308) end
while true do local _ = 1.1 ^ 2.2, math.tan(1), math.asin(0.9) end
while true do string.format('%99.99f', 1e308) end
while true do string.format('%.99e', 5e-324) end
while true do string.format('%d %5x %s', 1, 2, 3) end
while true do string.format('%q', big) end
while true do big:upper() end
while true do big:byte(1, 7000) end
while true do redis.sha1hex(big) end
while true do cjson.encode(big) end
local s = '"' .. ('\\n'):rep(1e5) .. '"' while true do cjson.decode(s) end
local s = '1' .. ('x'):rep(1e6) while true do pcall(cjson.decode, s) end
local layout = ('x'):rep(1e5) while true do struct.size(layout) end

-- Patterns.
return ('a'):rep(40):match(('a*'):rep(30) .. 'b')
return big:find('.-.-.-y')
return big:find(big:sub(1, 5e5) .. 'y', 1, true)
return big:find('[' .. ('a'):rep(1e5) .. ']')
return ('('):rep(1e6):find('%b()')
return big:find('(x*)%1y')
return big:gsub('', ('%0'):rep(1e5))
while true do for _ in big:gmatch('.') do end end
