-- Each line is a script, which must give the same reply as in redis-server. See eval_redis_test.go.
-- show(...) turns any values into text.

-- What gopher-lua's compiler and machine would get wrong by themselves.
local a, b = 1, 2; a, b = b, a; return {a, b}
local t = {1, 2, 3}; t[1], t[3] = t[3], t[1]; return t
local i, t = 1, {}; i, t[i] = i + 1, 20; return show(i, t)
local t, u = {}, {}; local v = t; t.x, t = 1, u; return show(v, u)
local function id(x) return x end; local function f(a) local b = 5; a = id(a + 1); return {a, b} end; return f(1)
local x = 1; local x = function() return x end; return x()
local function f(n) if n == 0 then return 1 end return n * f(n - 1) end; return f(10)
local n = 0; local function add() n = n + 1 end; pcall(error, 'x'); add(); add(); return n
local n = 0; local function add() n = n + 1 end; pcall(function() add(); local t = nil; return t.x end); add(); n = n + 10; add(); return n
local get; pcall(function() local kept = 7; get = function() return kept end; error('x') end); local a, b, c, d, e, f = 1, 2, 3, 4, 5, 6; return get()
local fs = {}; for i = 1, 3 do pcall(function() local v = i; fs[i] = function() v = v + 1; return v end; error('x') end) end; return {fs[1](), fs[2](), fs[3](), fs[1]()}
local f; pcall(function() local v = 1; f = function() return v end; pcall(error); v = 2; error() end); return f()
local f; while true do do local x = 5; f = function() return x end; break end end; local y, z = 6, 7; return f()
local f; for i = 1, 3 do if i == 2 then local x = i; f = function() return x end; break end end; local a, b, c, d, e, g = 9, 9, 9, 9, 9, 9; return f()
local fs, i = {}, 0; repeat local x = i; fs[#fs + 1] = function() return x end; i = i + 1 until x == 2; return {fs[1](), fs[2](), fs[3]()}
local n = 0; for k in pairs({1, 2}) do break end; repeat break until false; while false do n = 1 end; while true do break end; while nil or n > 0 do n = 2 end; return n
local n = 0; local function f(s, c) n = n + 1; if n < 3 then return show(s, c) end end; do local a, b, c = 1, 2, 3 end; local r = {}; for v in f do r[#r + 1] = v end; return r
local function f() return 51, 52 end; return {1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40,41,42,43,44,45,46,47,48,49,50,f()}
return show(010, 0010, 0x10, 1e2, .5, 5., 1e999, -1e999, 1e-999, 0xffffffffff)
local t = {}; for i = '1', '3' do t[#t + 1] = i end; return t
for i = 1, 'x' do end
for i = {}, 2 do end
for i = 1, 2, nil do end
local t = {}; for i = 10, 1, -3 do t[#t + 1] = i end; for i = 1, 0 do t[1] = 0 end; for i = 0.5, 2 do t[#t + 1] = tostring(i) end; return t

-- Operators.
return show(1 + 2 * 3 ^ 2, -2 ^ 2, 2 ^ 3 ^ 2, 7 % 3, -7 % 3, 7 % -3, 5.5 % 2, 1 / 3, 1e15, 1e14, 123456789012345, 2 ^ 53, 1e100, 0.1 + 0.2, 1e-5, 0.0001)
return show(1 / 0, -1 / 0, 5 % math.huge, 2 ^ 0.5, 10 ^ 15, 10 ^ -3, 10 ^ 22, (-8) ^ 3, 2 ^ -1074, 2 ^ 1024, 0 ^ 0)
return show('10' + 5, '0x10' * 1, ' 5 ' - 1, -'2', '1e1' / '4', 10 .. 20, '7' % '4', '2' ^ '3', '010' + 0)
return 'a' + 1
return {} + 1
return 1 - nil
return -{}
return '1_0' + 1
return nil .. 'x'
return 'x' .. {} .. 'y'
return 'a' .. 1 .. 'b' .. 2.5 .. 'c' .. 'd' .. 'e' .. 'f' .. 'g' .. 'h' .. 'i' .. 'j' .. 'k' .. 'l' .. 'm' .. 'n' .. 'o' .. 'p' .. 'q' .. 'r'
return #5
return show(#'abc', #{1, 2, 3}, #{}, #{1, nil, 3}, #{1, 2, nil}, #{n = 1})
return show(1 < 2, 'a' < 'b', 'a' <= 'a', 'abc' > 'ab', 1 == '1', {} == {}, 0 == -0, 0 / 0 == 0 / 0, 0 / 0 <= 1, 0 / 0 >= 1, nil == false, 'a' ~= 'a')
return 1 < 'x'
return 'x' >= 1
return {} < {}
return nil > 1
return true <= false
return show(nil or 1, false and 1, 1 and 2, nil and 1 or 3, not nil, not 0, false or nil, nil or false, 1 or error('x'))
local t; return t.x
local t = {}; t.a.b = 1
local n = 5; n()
return ('x').y
return ('x'):nosuch()
local s = 'x'; s.y = 1
local t = {}; t[nil] = 1
local t = {}; t[0 / 0] = 1
return {[nil] = 1}

-- Tables and metatables.
local t = {10, 20, [1] = 'x', [3] = 30, [5] = 50, n = 1}; return show(t[1], t[2], t[3], t[4], t[5], t.n)
local t = {}; t[1e9] = 1; t[2 ^ 53] = 2; t[1.5] = 3; t[0] = 4; t[-1] = 5; t[true] = 6; return {t[1e9], t[2 ^ 53], t[1.5], t[-0], t[-1], t[true], #t}
local t = {}; for i = 20, 1, -1 do t[i] = i end; return t
local t = {}; for i = 1, 50 do t[i] = i; t['k' .. i] = i end; local n = 0; for k in pairs(t) do t[k] = nil; n = n + 1 end; return show(n, next(t))
local t = {}; for i = 1, 500 do t['k' .. i] = i; t['k' .. (i - 3)] = nil end; return show(t)
local t = {a = 1}; t[3] = 1; t[3] = nil; t.b = 2; t[1] = 1; t[2] = 2; t[3] = 3; local n = 0; for k in pairs(t) do t[k] = nil; n = n + 1 end; return n
return next({}, 'x')
local t = setmetatable({}, {__index = function(t, k) return k .. '!' end}); return {t.a, t[1], rawget(t, 'a') == nil}
local a = setmetatable({}, {__index = setmetatable({}, {__index = {x = 1}})}); return show(a.x, a.y)
local log = {}; local t = setmetatable({y = 1}, {__newindex = function(t, k, v) log[#log + 1] = k; rawset(t, k, v) end}); t.x = 1; t.x = 2; t.y = 3; return log
local under = {}; local t = setmetatable({}, {__newindex = under}); t.x = 1; return show(t, under)
local t = {}; setmetatable(t, {__index = t}); return t.x
local t = setmetatable({}, {__call = function(self, a, b) return a + b, 'more' end}); return {t(1, 2)}
local m = {}; for _, e in ipairs{'add', 'sub', 'mul', 'div', 'mod', 'pow', 'unm', 'concat'} do m['__' .. e] = function(a, b) return e .. type(a) .. type(b) end end; local t = setmetatable({}, m); return {t + 1, '1' - t, t * t, 2 / t, t % 2, t ^ 2, -t, t .. 'x', 'a' .. 'b' .. t .. 'c' .. 'd'}
local m = {__eq = function() return 1 end, __lt = function(a, b) return a.v < b.v end}; local a, b = setmetatable({v = 1}, m), setmetatable({v = 2}, m); return show(a == b, a ~= b, a == {}, a < b, a > b, a <= b, a >= b, rawequal(a, b))
return tostring(setmetatable({}, {__tostring = function() return 'mine' end}))
local t = setmetatable({}, {__metatable = 'kept'}); return show(getmetatable(t), pcall(setmetatable, t, {}))
return show(getmetatable('').__index == string, getmetatable(1), #setmetatable({}, {__len = function() return 5 end}))
local o = {n = 0}; function o:add(k) self.n = self.n + k; return self end; function o.get() return o.n end; o:add(1):add(2); return o.get()

-- Functions and errors.
local function f(...) return select('#', ...), ... end; return show(f(), f(nil, nil), (f(1, 2)), f(1, nil, 3))
local function f(a, b, ...) local x, y = ...; local t = {...}; return show(a, b, x, y, #t, (...)) end; return {f(), f(1), f(1, 2, 3, 4, 5)}
local function f(n, ...) if n == 0 then return ... end return f(n - 1, n, ...) end; return {f(30)}
local function loop(n) if n == 0 then return 'done' end return loop(n - 1) end; return loop(20000)
local function depth(n) if n == 0 then return 0 end return 1 + depth(n - 1) end; return depth(900)
return show(select(2, 'a', 'b', 'c'), select(-1, 'a', 'b'), select(5, 1), pcall(select, 0))
return show(pcall(error, 'x'), pcall(error), pcall(error, {1}), pcall(function() error('x') end))
return show(select(2, pcall(function() error('x', 0) end)), select(2, pcall(function() error(5) end)))
local function check() error('blame', 2) end; return show(pcall(function() check() end))
return show(xpcall(function() error('x') end, function(e) return 'got ' .. e end))
return show(xpcall(function() return 1, 2 end, error))
return show(pcall(assert, false), pcall(assert, nil, 'why'), assert(1, 2, 3))
assert(false, 'why')
error('plain')
error('two\nlines')
error(42)
error()
error({err = 'MINE own words'})
return show(type(nil), type(1), type('x'), type({}), type(type), type(true), type(cjson.null), pcall(type))
return show(tonumber('10'), tonumber(' 0x1A '), tonumber('1e2'), tonumber(''), tonumber('1 2'), tonumber('z', 36), tonumber('8', 8), tonumber('ff', 16), tonumber('101', 2), tonumber(nil), tonumber({}), tonumber('inf'), tonumber('1e'), tonumber('0x'), tonumber('-.5'), tonumber('0b1'))
return tonumber()
return tonumber('1', 99)
return show(unpack({1, 2, 3}, 2), unpack({1, 2, 3}, -1, 1))
return unpack({}, 1, 1e5)
return #{unpack({}, 1, 7000)}
return ipairs(nil)
return setmetatable({}, 1)
return _VERSION

-- Globals cannot change.
x = 1
return nosuch
function f() end
string.rep = nil
redis.call = nil
rawset(string, 'x', 1)
setmetatable(math, {})
table.insert(math, 1)
_G.x = 1
return _G.string == string
KEYS = 1
KEYS[1] = 'x'; table.remove(ARGV, 1); return {KEYS, ARGV}
return io
return require('x')

-- Sources that do not compile.
return (
return 1 +
x = = 1
break
return ...
local function f() return ... end
return 'unfinished
return 1e
