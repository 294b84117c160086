package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"

	"github.com/tarrow/holdfast/internal/level"
)

// ChunkName is what errors call a script.
const ChunkName = "user_script"

// MaxSource is the length of the longest script.
const MaxSource = 256 << 10

// The prices of compiling. They follow the compiler's own costs, some of which are not linear.
const (
	// PriceSourceByte is the least that a byte of a script costs.
	PriceSourceByte = 30
	priceToken      = 250
	priceNode       = 400
	priceVariable   = 200
	priceFunction   = 8000
	priceNesting    = 20 // for each level that a node is under
	priceConstant   = 4  // for each one that a node may be compared with
	maxCompilePrice = 24 << 20

	maxNesting      = 500
	maxUpvalues     = 60 // as in Lua
	maxInstructions = 1<<17 - 1
)

// Program is a compiled script. Runs may share it.
type Program struct{ proto *lua.FunctionProto }

// syntaxError is why a script cannot be compiled.
type syntaxError struct {
	line int
	why  string
}

func (e syntaxError) Error() string { return fmt.Sprintf("%s:%d: %s", ChunkName, e.line, e.why) }

// Compile also returns the price of what it did, which depends on the source and the level alone.
func Compile(source string, at level.Level) (_ *Program, price int, err error) {
	if len(source) > MaxSource {
		return nil, 0, errors.New("script is longer than 256 KiB")
	}
	w := &rewriter{level: at, price: priceFunction + len(source)*PriceSourceByte, constants: map[string]bool{}, folded: map[ast.Expr]float64{}}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case syntaxError:
			price, err = w.price, failure
		default:
			price, err = w.price, errMachine
		}
	}()
	if at >= level.Fifth {
		source = respell(source)
	}
	w.survey(source)
	statements, err := parse.Parse(strings.NewReader(source), ChunkName)
	if err != nil {
		panic(explain(err, source))
	}
	proto, err := lua.Compile(w.block(statements), ChunkName)
	if err != nil {
		panic(explain(err, source))
	}
	finish(proto)
	return &Program{proto}, w.price, nil
}

// survey pays for parsing, and refuses a source whose nesting would make the parser's stack large.
// It leaves all other errors to the parser.
func (w *rewriter) survey(source string) {
	scanner, lexer := parse.NewScanner(strings.NewReader(source), ChunkName), &parse.Lexer{}
	starts := []int{0} // the depth just inside each open bracket or block
	for depth := 0; ; {
		token, err := scanner.Scan(lexer)
		if err != nil || token.Type == parse.EOF {
			return
		}
		switch token.Type {
		case '(', '{', '[', parse.TDo, parse.TIf, parse.TFunction, parse.TRepeat:
			depth++
			starts = append(starts, depth)
		case ')', '}', ']', parse.TEnd, parse.TUntil:
			if last := len(starts) - 1; last > 0 {
				depth, starts = starts[last]-1, starts[:last]
			}
		case parse.T2Comma, '^', '-', '#', parse.TNot: // each may wait for all that is to its right
			depth++
		case ',', '=', parse.TThen, parse.TWhile: // the expression before has ended
			depth = starts[len(starts)-1]
		}
		w.line, w.price = token.Pos.Line, w.price+priceToken
		w.checkLimits(depth)
	}
}

func explain(err error, source string) error {
	switch err := err.(type) {
	case *lua.CompileError:
		return syntaxError{max(1, err.Line), err.Message}
	case *parse.Error:
		if err.Pos.Line == parse.EOF {
			return syntaxError{1 + strings.Count(source, "\n"), err.Message + " near '<eof>'"}
		}
		return syntaxError{err.Pos.Line, fmt.Sprintf("%s near '%.40s'", err.Message, err.Token)}
	}
	return errMachine
}

// finish checks what the compiler lets overflow, and frees what it leaves over. It also parts
// the moves that the compiler has joined into one instruction, so that each is paid for.
func finish(proto *lua.FunctionProto) {
	if len(proto.DbgUpvalues) > maxUpvalues {
		panic(syntaxError{proto.LineDefined, "function has more than 60 upvalues"})
	}
	if len(proto.Code) > maxInstructions {
		panic(syntaxError{proto.LineDefined, "function is too long"})
	}
	proto.Code, proto.DbgSourcePositions = slices.Clone(proto.Code), slices.Clone(proto.DbgSourcePositions)
	proto.DbgLocals, proto.DbgCalls = nil, nil
	for i, instruction := range proto.Code {
		if int(instruction>>opcodeShift) == lua.OP_MOVEN {
			proto.Code[i] = uint32(lua.OP_MOVE)<<opcodeShift | instruction&(1<<opcodeShift-1)
		}
	}
	for _, inner := range proto.FunctionPrototypes {
		finish(inner)
	}
}
