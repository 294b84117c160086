package sandbox

import (
	"math"
	"slices"

	"github.com/yuin/gopher-lua/ast"

	"github.com/tarrow/holdfast/internal/level"
)

// Lua works operands out from left to right, but leaves a local variable in its register until the operation
// itself. So "t[n] = f()" sees what f does to a local n, and not what it does to an upvalue n. A helper's
// arguments and a temporary are copies, so from the fifth level on the rewriter copies a local last.

// scope is the local variables of the function in hand, in order of declaration.
type scope []string

// maxLocals is as in Lua. The compiler refuses a function with more.
const maxLocals = 200

func (w *rewriter) declare(names ...string) {
	w.locals = append(w.locals, names[:min(len(names), maxLocals-len(w.locals))]...)
}

// restore ends the scope of all that has been declared since an earlier time.
func (w *rewriter) restore(earlier scope) { w.locals = earlier }

// isReadLate reports whether an operand is read only after those to its right have been worked out.
func (w *rewriter) isReadLate(e ast.Expr) bool {
	name, isName := e.(*ast.IdentExpr)
	return w.level >= level.Fifth && isName && slices.Contains(w.locals, name.Value)
}

// operation calls the helper for an operator.
func (w *rewriter) operation(operator string, left, right ast.Expr) ast.Expr {
	if w.isReadLate(left) {
		return w.call(w.name(operator+rightFirst), single(right), left)
	}
	return w.call(w.name(operator), left, single(right))
}

// logical drops a constant that cannot decide the result, as Lua does, which leaves "true and n" a bare local.
func (w *rewriter) logical(e *ast.LogicalOpExpr) ast.Expr {
	e.Lhs, e.Rhs = w.expression(e.Lhs), w.expression(e.Rhs)
	if w.isReadLate(e.Rhs) && w.isItsRightSide(e) {
		return e.Rhs
	}
	return e
}

func (w *rewriter) isItsRightSide(e *ast.LogicalOpExpr) bool {
	truth, known := w.constantTruth(e.Lhs)
	return known && truth == (e.Operator == "and")
}

func (w *rewriter) constantTruth(e ast.Expr) (truth, known bool) {
	switch e := e.(type) {
	case *ast.NilExpr, *ast.FalseExpr:
		return false, true
	case *ast.TrueExpr, *ast.StringExpr:
		return true, true
	case *ast.UnaryNotOpExpr:
		truth, known = w.constantTruth(e.Expr)
		return !truth, known
	case *ast.LogicalOpExpr:
		truth, known = w.constantTruth(e.Rhs)
		return truth, known && w.isItsRightSide(e)
	}
	_, known = w.folded[e]
	return true, known
}

// fold works an operation on constants out, as Lua's compiler does. That leaves a division by zero, and a NaN.
func (w *rewriter) fold(e *ast.ArithmeticOpExpr) (result float64, folds bool) {
	left, leftIsConstant := w.folded[e.Lhs]
	right, rightIsConstant := w.folded[e.Rhs]
	if !leftIsConstant || !rightIsConstant || e.Operator == "/" && right == 0 {
		return 0, false
	}
	result = calculate(e.Operator[0], left, right)
	return result, !math.IsNaN(result)
}

// keepParts has the tables and keys of an assignment's targets copied when Lua does. Targets are assigned from
// right to left, so a local is copied only on meeting it as a later target.
func (w *rewriter) keepParts(targets []ast.Expr, keep func(ast.Expr) ast.Expr) {
	uses := map[string][]*ast.Expr{}
	for _, target := range targets {
		switch target := target.(type) {
		case *ast.AttrGetExpr:
			for _, part := range []*ast.Expr{&target.Object, &target.Key} {
				if w.isReadLate(*part) {
					name := (*part).(*ast.IdentExpr).Value
					uses[name] = append(uses[name], part)
				} else if part == &target.Object || !isSmall(*part) {
					*part = keep(*part)
				}
			}
		case *ast.IdentExpr:
			for _, part := range uses[target.Value] {
				*part = keep(*part)
			}
			delete(uses, target.Value)
		}
	}
}
