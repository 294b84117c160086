package sim

// Scripts are drawn beside the collections, since the same level brought them. A template is split at
// its spaces, so these have none. Most use a key that they do not name, which the next read must see.
func init() {
	const unknown = "0000000000000000000000000000000000000000"
	collectionReads = append(collectionReads,
		"EVAL_RO return{redis.pcall('get',KEYS[1]),redis.pcall('get',ARGV[1])} 1 string counter",
		"EVAL_RO return(cjson.encode(redis.pcall('hvals',ARGV[1]))) 1 string hash",
		"EVAL_RO return{redis.pcall('del',KEYS[1])} 1 key",
		"EVALSHA_RO "+unknown+" 1 key",
	)
	collectionWrites = append(collectionWrites,
		"EVAL return{redis.pcall('incr',ARGV[1])} 1 string counter",
		"EVAL return{redis.pcall('append',ARGV[1],ARGV[2]),redis.pcall('incr',ARGV[3])} 1 hash string value counter",
		"EVAL return(redis.pcall('get',KEYS[1])==ARGV[1])and(redis.call('del',KEYS[1]))or(0) 1 string value",
		"EVAL redis.call('set',ARGV[1],'undone');error('failed') 1 hash string",
		"EVAL while(#ARGV<2e4)do;ARGV[#ARGV+1]=0;end;return{redis.pcall('incrby',ARGV[1],#ARGV)} 1 hash counter", // it is costly
		"EVALSHA "+unknown+" 1 key",
	)
}
