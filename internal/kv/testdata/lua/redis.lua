-- See language.lua.

-- Results become replies.
return
return {KEYS, ARGV}
return {1, 2.9, -2.9, 'x', true, false, {3, {}}, nil, 4}
return {1e30, -1e30, 0 / 0, type, cjson.null}
return true
return false
return 1, 2
return {ok = 'FINE'}
return {ok = 'two\r\nlines'}
return {err = 'MINE went wrong'}
return {err = 'word'}
return {err = 5, ok = 6}
return {{err = 'INNER fault'}, {ok = 'yes'}, 1}
return {double = 3.5}
return {{double = 0.1}, {double = 1 / 0}, {double = 1e21}, {double = 3}}
return {map = {a = 1}}
return {set = {a = true}}
return setmetatable({}, {__index = function() return 1 end})
redis.setresp(3); return {true, false}

-- Replies become values.
return show(redis.call('set', KEYS[1], 'v'), redis.call('get', KEYS[1]), redis.call('GET', KEYS[2]), redis.call('mget', KEYS[1], KEYS[2]), redis.call('InCr', KEYS[2]), redis.call('type', KEYS[1]))
redis.call('hset', KEYS[1], 'f', 1, 'g', 2); redis.call('zadd', KEYS[2], 1.5, 'm'); return show(redis.call('hgetall', KEYS[1]), redis.call('zscore', KEYS[2], 'm'), redis.call('zrange', KEYS[2], 0, -1, 'withscores'))
redis.setresp(3); redis.call('hset', KEYS[1], 'f', 1); redis.call('zadd', KEYS[2], 1.5, 'm'); return show(redis.call('hgetall', KEYS[1]), redis.call('zscore', KEYS[2], 'm'), redis.call('zrange', KEYS[2], 0, -1, 'withscores'), redis.call('get', '{t}none'))
redis.setresp(3); redis.call('sadd', KEYS[1], 'a'); return {show(redis.call('smembers', KEYS[1])), redis.call('smembers', KEYS[1])}
return show(redis.call('lpop', KEYS[1], 2), redis.call('lrange', KEYS[1], 0, -1))
redis.call('mset', KEYS[1], 0.1, KEYS[2], 1e15, '{t}c', 2 ^ 53, '{t}d', -0.5, '{t}e', 1e18); return redis.call('mget', KEYS[1], KEYS[2], '{t}c', '{t}d', '{t}e')
return {redis.call('ping'), redis.call('ping', 'x'), redis.call('echo', 'y'), #redis.call('time')}
redis.call('set', KEYS[1], 1, 'PX', 5000000); return math.ceil(redis.call('pttl', KEYS[1]) / 1e5)

-- Errors.
return redis.call()
return redis.call('nosuch')
return redis.call('get')
return redis.call('get', {})
return redis.call('set', KEYS[1], true)
return redis.call('set', KEYS[1], nil)
return redis.call('multi')
return redis.call('eval', 'return 1', 0)
return redis.call('incrby', KEYS[1], 'x')
return redis.pcall('incrby', KEYS[1], 'x')
return show(redis.pcall(), redis.pcall('nosuch').err, redis.pcall('get').err, redis.pcall('incrby', KEYS[1], 1.5).err)
return show(pcall(redis.call, 'incrby', KEYS[1], 'x'))
return show(xpcall(function() redis.call('get') end, function(e) return e.err end))
redis.call('set', KEYS[1], 'v'); return {redis.pcall('hget', KEYS[1], 'f')}

-- The rest of the redis table.
return redis.error_reply('MINE went wrong')
return show(redis.error_reply('word'), redis.error_reply('-DASH too'), redis.error_reply(''), redis.error_reply(5), redis.error_reply())
return show(redis.status_reply('OK'), redis.status_reply(5))
return {redis.sha1hex(''), redis.sha1hex('abc'), redis.sha1hex(1)}
return redis.sha1hex()
return redis.setresp(4)
return redis.setresp()
redis.log(redis.LOG_DEBUG, 'x'); redis.set_repl(redis.REPL_ALL); return show(redis.replicate_commands(), redis.LOG_WARNING, redis.REPL_NONE, redis.acl_check_cmd('get', 'k'))
return redis.acl_check_cmd('nosuch')
