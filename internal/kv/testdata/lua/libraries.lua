-- See language.lua.

-- string
return show(('hello'):sub(2, -2), ('hello'):sub(-3), ('hello'):sub(0), ('hello'):sub(4, 2), ('hello'):sub(-99, 99), ('hello'):sub(2.9, '3'), string.sub(12345, 2, 3))
return show(('aBc\200'):upper(), ('aBc'):lower(), ('abc'):reverse(), ('ab'):rep(3), ('ab'):rep(-1), (''):rep(1e6), ('a\0b'):len())
return show(string.char(104, 0, 255), string.char(), ('abc'):byte(), ('abc'):byte(10), ('abc'):byte(-2, -1))
return string.char(256)
return string.rep()
return string.sub('x', {})
return string.format('%d %5d %-5d| %05d %+d %i %.3d %d %d', 1, 2, 3, -4, 5, 6, 7, 3.9, '12')
return string.format('%x %X %#x %o %u %08x %x %#x', 255, 255, 255, 8, 3, 48879, -1, 0)
return string.format('%f %.2f %10.3f %-10.1f| %e %.3E %g %g %G %.17g %.0f %.0f %+.1f %g', 1.5, 2.675, -3.14159, 1, 12345.678, 0.00012, 1e20, 100000, 1e-10, 0.1, 0.5, 1.5, 2, 1234567)
return string.format('%s %5s %-5s| %.2s %s %q %c%c %% %5.1s|', 'a', 'b', 'c', 'defg', 1.5, 'a"b\n\0\r\\', 65, 66, 'é')
return string.format('%f %5g %.99f %d %d', 1 / 0, -1 / 0, 1 / 3, 2 ^ 53, 1e30)
return string.format('%d')
return string.format('%d', 'x')
return string.format('%s', {})
return string.format('%y', 1)
return string.format('%100d', 1)
return string.format('%-+ #0-d', 1)
return show(('hello world'):find('o w')) .. show(('hello'):find('l', -2)) .. show(('a.b'):find('.', 1, true)) .. show(('abc'):find('', 10)) .. show(('abc'):find('x'))
return show(('key:123:x'):find('(%d+):(%a)')) .. show(('abc'):find('^b')) .. show(('abc'):find('^b', 2)) .. show(('abc'):find('()b()'))
return show(('  trim  '):match('^%s*(.-)%s*$'), ('a=1'):match('%w+'), ('f(a(b)c)d'):match('%b()'), ('THE (quick) fox'):match('%f[%a]%a+', 2), ('abab'):match('(ab)%1'), ('a]-'):match('[]a-]+'), ('x^'):match('[^%l]'), ('a$b'):match('a$b'), ('a\0b'):match('%z'))
local r = {}; for c in ('acdlpsuwxzACDLPSUWXZ'):gmatch('.') do local n = 0; for b = 0, 255 do if string.char(b):find('%' .. c) then n = n + b end end; r[#r + 1] = n end; return r
local r = {}; for k, v in ('a=1, b=2'):gmatch('(%w)=(%w)') do r[#r + 1] = k .. v end; for e in ('abc'):gmatch('b*') do r[#r + 1] = e end; for e in ('^a'):gmatch('^a') do r[#r + 1] = e end; return r
return show(('hello'):gsub('l', 'L')) .. show(('hello'):gsub('', '-')) .. show(('hello'):gsub('(h)(e)', '%2%1%0%%')) .. show(('aaa'):gsub('a', 'b', 2)) .. show(('aaa'):gsub('^a', 'b')) .. show(('abc'):gsub('b*', 'X')) .. show(('abc'):gsub('%w', '%1%1')) .. show(('abc'):gsub('()', '%1'))
return show(('$a $b $c'):gsub('%$(%w)', {a = 1, b = false})) .. show(('abc'):gsub('.', function(c) if c ~= 'b' then return c:upper() end end))
return ('x'):gsub('x', '%2')
return ('x'):gsub('x', function() return {} end)
return string.gsub('x', 'x')
return ('x'):find('[a')
return ('x'):find('%')
return ('x'):find('(x')
return ('x'):match('x)')
return ('x'):find('%b')
return ('x'):find('%fx')
return ('x'):find('%1')

-- table
local t = {}; table.insert(t, 'a'); table.insert(t, 1, 'b'); table.insert(t, 3, 'c'); table.insert(t, 2, 'd'); return show(t, table.remove(t), table.remove(t, 1), table.remove(t, 9), t, table.getn(t), table.remove({}))
table.insert({}, 1, 2, 3)
table.insert(nil, 1)
return show(table.concat({1, 'b', 2.5}, ', '), table.concat({}, 'x'), table.concat({1, 2, 3}, '', 2), table.concat({1, 2, 3}, '-', 2, 2), table.maxn({[7.5] = 1, 2}))
return table.concat({1, {}})
local t = {}; for i = 1, 200 do t[i] = {i * 37 % 11, i} end; table.sort(t, function(a, b) return a[1] < b[1] end); return t
local t = {'b', 'a', 'ab', ''}; table.sort(t); return t
table.sort({1, 'x', 2})
table.sort({1, 2, 3, 4, 5}, function() return true end)
local n = 0; table.foreach({a = 1, b = 2}, function(k, v) n = n + v end); return show(n, table.foreachi({5, 6}, function(i, v) if v == 6 then return i end end))

-- math
return show(math.floor(-1.5), math.ceil(1.2), math.abs(-3), math.max(1, 5, '7'), math.min(2, -1), math.sqrt(2), math.fmod(-7, 3), math.huge, math.pi, math.ldexp(1, 10), math.deg(1), math.rad(90), math.pow(2, 10), math.modf(-3.25))
return show(math.frexp(10)) .. show(math.modf(1 / 0)) .. show(math.log(0), math.exp(1000), math.exp(-1000), math.log10(1000), math.log(1), math.atan2(0, -1), math.atan2(-1, -1), math.acos(1), math.acos(-1), math.asin(1), math.sin(math.pi), math.cos(1e10), math.tanh(1e3))
local r = {}; for _, f in ipairs{'exp', 'log', 'log10', 'sin', 'cos', 'tan', 'asin', 'acos', 'atan', 'sinh', 'cosh', 'tanh'} do for _, x in ipairs{1e-9, 0.125, 0.3, 0.75, 0.99} do r[#r + 1] = string.format('%.13g', math[f](x)) end end; return r
return math.max()
return math.floor('x')
math.randomseed(42); return show(math.random(), math.random(10), math.random(-5, 5), math.random(1000000))
return math.random(0)
return math.random(2, 1)

-- bit
return show(bit.band(0xff, 0x0f, 7), bit.bor(1, 2, 4), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.lshift(1, 33), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.rol(0x12345678, 8), bit.ror(0x12345678, 8), bit.bswap(0x12345678), bit.tobit(2 ^ 32 + 5), bit.tobit(2.5), bit.tobit('7'))
return show(bit.tohex(255), bit.tohex(-1, -4), bit.tohex(0x1234, 2), bit.tohex(1, 20))
return bit.band()

-- struct
return struct.pack('>bBhHi3I4lfd', -1, 255, -2, 65535, -3, 4e9, -2 ^ 40, 1.5, 0.1) .. struct.pack('<!4bi4xc3sc0', 1, 2, 'abcd', 'z', 'rest')
return show(struct.unpack('>bBhHi3I4lfd', struct.pack('>bBhHi3I4lfd', -1, 255, -2, 65535, -3, 4e9, -2 ^ 40, 1.5, 0.1)))
return show(struct.unpack('Bc0s', '\3abcde\0f')) .. show(struct.unpack('H', 'abcd', 3)) .. show(struct.size('!8bdi2'), struct.size('c10x'))
return struct.unpack('i4', 'ab')
return struct.unpack('s', 'ab')
return struct.unpack('c0', 'ab')
return struct.pack('y')
return struct.pack('i99', 1)
return struct.pack('!3i', 1)
return struct.pack('c5', 'ab')
return struct.pack('i', 'x')
return struct.size('s')

-- cjson
return {cjson.encode({1, 'a', true, cjson.null, {}, {x = {1.5}}}), cjson.encode('a"/\\\n\1\127é'), cjson.encode(1e15), cjson.encode(nil), cjson.encode({[1] = 1, [3] = 3}), cjson.encode({[1.5] = 1}), cjson.encode(1 / 3)}
return cjson.encode({[100] = 1})
return cjson.encode(1 / 0)
return cjson.encode(type)
return cjson.encode({[true] = 1})
local t = {}; t[1] = t; return cjson.encode(t)
return cjson.encode()
return show(cjson.decode(' {"a": [1, -2.5e1, true, false, null, {}], "b": "x\\n\\u00e9\\ud83d\\ude00\\/", "a2": []} '), cjson.decode('0x10'), cjson.decode('"\\u0000"'), cjson.decode(5), cjson.decode('+1'), cjson.decode('-inf'))
local r = {}; for _, s in ipairs{'', '{', '[1,]', '{"a"}', '{"a":1,}', '{1:2}', '[1 2]', '"abc', '"\\x"', '"\\ud800"', '"\\u12"', 'nul', '1 2', '-', '1e', '1.5.2', "'a'", ']', '{"a":1]', 'a\0'} do r[#r + 1] = show(pcall(cjson.decode, s)) end; return r
return cjson.decode(('['):rep(2000))

-- cmsgpack
return cmsgpack.pack(nil, true, false, 0, 127, 128, 255, 256, 65535, 65536, 2 ^ 32, 2 ^ 53, -1, -32, -33, -128, -129, -32768, -32769, -2 ^ 31, -2 ^ 31 - 1, 1.5, 0.1, 1 / 0, 1e30, type)
return {cmsgpack.pack('', ('x'):rep(31), ('x'):rep(32), ('x'):rep(256)), #cmsgpack.pack(('x'):rep(65536)), cmsgpack.pack({}, {1, 2}, {a = 1}, {[2] = 1}, {1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16})}
local t = {}; t[1] = t; return cmsgpack.pack(t)
return show(cmsgpack.unpack(cmsgpack.pack(nil, true, 300, -300, 2 ^ 40, -2 ^ 40, 1.5, 0.1, 'abc', ('y'):rep(40), {1, {a = 2}})))
return show(cmsgpack.unpack('\147\1\192\3')[3], cmsgpack.unpack(''))
return show(cmsgpack.unpack_one('\1\2\3')) .. show(cmsgpack.unpack_one('\1\2\3', 2)) .. show(cmsgpack.unpack_limit('\1\2\3', 2)) .. show(cmsgpack.unpack_limit('\1\2\3', 0))
return cmsgpack.unpack('\146\1')
return cmsgpack.unpack('\193')
return cmsgpack.unpack('\221\255\255\255\255')
return cmsgpack.unpack('\129\192\1')
return cmsgpack.unpack_one('\1', 5)
return cmsgpack.pack()
