package sandbox

import (
	"slices"
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"

	"github.com/tarrow/holdfast/internal/level"
)

// rewriter readies a syntax tree for the compiler. It turns what must be metered into calls of
// helpers, keeps clear of the forms that the compiler gets wrong, and counts the price of compiling.
// It also bounds the tree's depth: the parser does not recurse, but the compiler does.
type rewriter struct {
	level        level.Level
	locals       scope
	price, depth int
	line         int                  // of the node in hand, and so of those that are made for it
	constants    map[string]bool      // of the function in hand, or a few more
	folded       map[ast.Expr]float64 // the rewritten expressions that Lua would have made constants
	closures     int                  // so far
}

// enter must be followed by leave.
func (w *rewriter) enter(node ast.PositionHolder) (outerLine int) {
	outerLine, w.line = w.line, max(1, node.Line())
	w.depth++
	w.price += priceNode + w.depth*priceNesting + len(w.constants)*priceConstant
	w.checkLimits(w.depth)
	return outerLine
}

func (w *rewriter) checkLimits(depth int) {
	if depth > maxNesting {
		w.fail("chunk has too many syntax levels")
	}
	if w.price > maxCompilePrice {
		w.fail("script is too complex to compile; split it, or pass its data as arguments")
	}
}

func (w *rewriter) leave(outerLine int) { w.depth, w.line = w.depth-1, outerLine }

func (w *rewriter) fail(why string) { panic(syntaxError{w.line, why}) }

// place gives a new node the line in hand.
func place[Node ast.PositionHolder](w *rewriter, node Node) Node {
	node.SetLine(w.line)
	return node
}

func (w *rewriter) name(name string) ast.Expr { return place(w, &ast.IdentExpr{Value: name}) }

func (w *rewriter) text(text string) ast.Expr {
	w.constants[text] = true
	return place(w, &ast.StringExpr{Value: text})
}

// call makes a call that has one result.
func (w *rewriter) call(callee ast.Expr, args ...ast.Expr) ast.Expr {
	return place(w, &ast.FuncCallExpr{Func: callee, Args: args, AdjustRet: true})
}

// single cuts an expression down to one value, wherever it stands.
func single(e ast.Expr) ast.Expr {
	switch e := e.(type) {
	case *ast.FuncCallExpr:
		e.AdjustRet = true
	case *ast.Comma3Expr:
		e.AdjustRet = true
	}
	return e
}

func (w *rewriter) list(list []ast.Expr) []ast.Expr {
	for i, e := range list {
		list[i] = w.expression(e)
	}
	return list
}

func (w *rewriter) expression(e ast.Expr) ast.Expr {
	defer w.leave(w.enter(e))
	switch e := e.(type) {
	case *ast.NumberExpr:
		w.number(e)
	case *ast.StringExpr:
		w.constants[e.Value] = true
	case *ast.IdentExpr:
		w.constants[e.Value] = true
	case *ast.AttrGetExpr:
		e.Object, e.Key = w.expression(e.Object), w.expression(e.Key)
	case *ast.FuncCallExpr:
		if w.constants[e.Method] = true; e.Func != nil {
			e.Func = w.expression(e.Func)
		} else {
			e.Receiver = w.expression(e.Receiver)
		}
		w.list(e.Args)
	case *ast.LogicalOpExpr:
		return w.logical(e)
	case *ast.UnaryMinusOpExpr:
		e.Expr = w.expression(e.Expr)
		if n, is := w.folded[e.Expr]; is {
			w.folded[e] = -n
		}
	case *ast.UnaryNotOpExpr:
		e.Expr = w.expression(e.Expr)
	case *ast.UnaryLenOpExpr:
		e.Expr = w.expression(e.Expr)
	case *ast.ArithmeticOpExpr:
		return w.arithmetic(e)
	case *ast.RelationalOpExpr:
		e.Lhs, e.Rhs = w.expression(e.Lhs), w.expression(e.Rhs)
		if isEquality := e.Operator == "==" || e.Operator == "~="; !isEquality || !isSmall(e.Lhs) && !isSmall(e.Rhs) {
			return w.operation(e.Operator, e.Lhs, e.Rhs)
		}
	case *ast.StringConcatOpExpr:
		return w.concatenation(e)
	case *ast.TableExpr:
		return w.constructor(e.Fields)
	case *ast.FunctionExpr:
		return w.function(e)
	}
	return e
}

func (w *rewriter) arithmetic(e *ast.ArithmeticOpExpr) (rewritten ast.Expr) {
	e.Lhs, e.Rhs = w.expression(e.Lhs), w.expression(e.Rhs)
	if rewritten = e; e.Operator == "%" || e.Operator == "^" {
		rewritten = w.operation(e.Operator, e.Lhs, e.Rhs)
	}
	if n, is := w.fold(e); is {
		w.folded[rewritten] = n
	}
	return rewritten
}

// number spells a literal in a way that the compiler cannot take for octal, or for an error.
func (w *rewriter) number(e *ast.NumberExpr) {
	w.price += priceOfParsing(e.Value) * 4
	n, ok := parseNumber(e.Value)
	if !ok {
		w.fail("malformed number")
	}
	e.Value, w.folded[e] = strconv.FormatFloat(n, 'x', -1, 64), n
	w.constants[e.Value] = true
}

// isSmall reports whether an expression is a literal that anything can be compared with at once.
func isSmall(e ast.Expr) bool {
	if text, is := e.(*ast.StringExpr); is {
		return len(text.Value) <= 64
	}
	_, is := e.(ast.ConstExpr)
	return is
}

// maxJoined bounds the arguments of a helper, each of which takes one of a function's 200 registers.
const maxJoined = 16

func (w *rewriter) concatenation(e *ast.StringConcatOpExpr) ast.Expr {
	operands := []ast.Expr{w.expression(e.Lhs)}
	for len(operands) < maxJoined-1 {
		next, is := e.Rhs.(*ast.StringConcatOpExpr)
		if !is {
			break
		}
		e, operands = next, append(operands, w.expression(next.Lhs))
	}
	return w.call(w.name(".."), append(operands, single(w.expression(e.Rhs)))...)
}

// constructor makes a chain of calls, each of a shape and some fields: see construct.
func (w *rewriter) constructor(fields []*ast.Field) ast.Expr {
	chain := w.name(helperTable)
	var shape []byte
	var values []ast.Expr
	for i, field := range fields {
		if field.Key == nil {
			shape, values = append(shape, shapePositional), append(values, w.expression(field.Value))
		} else if key, value := w.expression(field.Key), single(w.expression(field.Value)); w.isReadLate(key) {
			shape, values = append(shape, shapeKeyLast), append(values, value, key)
		} else {
			shape, values = append(shape, shapeKeyed), append(values, key, value)
		}
		if len(values) >= maxJoined && i < len(fields)-1 {
			single(values[len(values)-1])
			chain, shape, values = w.call(chain, slices.Insert(values, 0, w.shape(string(shape)+shapeMore))...), nil, nil
		}
	}
	if len(values) == len(shape) {
		shape = nil
	}
	return w.call(chain, slices.Insert(values, 0, w.shape(string(shape)))...)
}

// shape counts both kinds of keyed field as one, so that the price is the same at each level.
func (w *rewriter) shape(shape string) ast.Expr {
	w.constants[strings.ReplaceAll(shape, string(shapeKeyLast), string(shapeKeyed))] = true
	return place(w, &ast.StringExpr{Value: shape})
}

func (w *rewriter) function(e *ast.FunctionExpr) ast.Expr {
	defer w.restore(w.locals)
	w.locals = nil
	w.declare(e.ParList.Names...)
	outer := w.constants
	w.constants, w.closures = map[string]bool{}, w.closures+1
	w.price += priceFunction + len(e.ParList.Names)*priceNode
	e.Stmts = w.block(e.Stmts)
	w.constants = outer
	return w.call(w.name(helperClosure), e)
}
