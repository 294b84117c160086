package sim

import "strings"

// A template is split at its spaces, so these scripts have none. Most use a key that they do not
// name, which the next read must see. That key is the last argument.
const (
	unknownScript = "0000000000000000000000000000000000000000"
	// costlyScript needs a permit, and heavyScript is charged a third of the work that an entry has room for.
	// It compares a string with itself, which is priced by its length and takes no time, so that sweeps stay short.
	costlyScript = "while(#ARGV<1200)do;ARGV[#ARGV+1]=0;end;return{redis.pcall('incrby',ARGV[1],#ARGV)}"
	heavyScript  = "ARGV[2]=('x'):rep(2e5);while(#ARGV<342)do;ARGV[#ARGV+1]=ARGV[2]==ARGV[2];end;return{redis.pcall('incrby',ARGV[1],#ARGV)}"
)

// Scripts are drawn beside the collections, since the same level brought them.
func init() {
	collectionReads = append(collectionReads,
		"EVAL_RO return{redis.pcall('get',KEYS[1]),redis.pcall('get',ARGV[1])} 1 string counter",
		"EVAL_RO return(cjson.encode(redis.pcall('hvals',ARGV[1]))) 1 string hash",
		"EVAL_RO return{redis.pcall('del',KEYS[1])} 1 key",
		"EVALSHA_RO "+unknownScript+" 1 key",
	)
	collectionWrites = append(collectionWrites,
		"EVAL return{redis.pcall('incr',ARGV[1])} 1 string counter",
		"EVAL return{redis.pcall('append',ARGV[1],ARGV[2]),redis.pcall('incr',ARGV[3])} 1 hash string value counter",
		"EVAL return(redis.pcall('get',ARGV[2])==ARGV[1])and(redis.call('del',ARGV[2]))or(0) 1 hash value string",
		"EVAL redis.call('set',ARGV[1],'undone');error('failed') 1 hash string",
		"EVAL "+heavyScript+" 1 hash counter",
		"EVAL "+costlyScript+" 1 hash counter",
		"EVALSHA "+unknownScript+" 1 key",
	)
}

// likelyKey returns the argument that is most likely to be a key which a command changes.
func likelyKey(args []string) string {
	if strings.HasPrefix(args[0], "EVAL") {
		return args[len(args)-1]
	}
	return args[1]
}

const tooMuchWork = "-ERR command or transaction is too much work to do at once; use fewer keys, smaller values or a simpler pattern\r\n"

// isTooMuchWork reports whether a transaction must be refused whole. The model runs each command by itself, and cannot tell.
func (op operation) isTooMuchWork() bool {
	heavy := 0
	for _, args := range op.commands {
		if len(args) > 1 && args[1] == heavyScript {
			heavy++
		}
	}
	return op.transaction && heavy >= 3
}
