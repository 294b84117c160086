package sandbox

import (
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"

	"github.com/tarrow/holdfast/internal/level"
)

// testdata/lua in package kv has a case for each fault of the compiler that this file avoids, and
// TestRandomScriptsDoTheSameAsInRedis there looks for more.

func (w *rewriter) block(statements []ast.Stmt) []ast.Stmt {
	defer w.restore(w.locals)
	return w.statements(statements)
}

func (w *rewriter) statements(statements []ast.Stmt) (rewritten []ast.Stmt) {
	for _, s := range statements {
		rewritten = append(rewritten, w.statement(s)...)
	}
	return rewritten
}

func (w *rewriter) do(statements ...ast.Stmt) ast.Stmt {
	return place(w, &ast.DoBlockStmt{Stmts: statements})
}

func (w *rewriter) local(names []string, values ...ast.Expr) ast.Stmt {
	w.price += len(names) * priceVariable
	return place(w, &ast.LocalAssignStmt{Names: names, Exprs: values})
}

func (w *rewriter) statement(s ast.Stmt) []ast.Stmt {
	defer w.leave(w.enter(s))
	switch s := s.(type) {
	case *ast.AssignStmt:
		return w.assignment(s.Lhs, s.Rhs)
	case *ast.LocalAssignStmt:
		if s.LastLine() != 0 { // only "local function" has one, and its name is in scope in its body
			w.declare(s.Names...)
			return append([]ast.Stmt{w.local(s.Names)}, w.assignment([]ast.Expr{w.name(s.Names[0])}, s.Exprs)...)
		}
		values := w.list(s.Exprs)
		w.declare(s.Names...)
		return []ast.Stmt{w.local(s.Names, values...)}
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = place(w, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: w.text(s.Name.Method)})
			s.Func.ParList.Names = append([]string{"self"}, s.Func.ParList.Names...)
		}
		return w.assignment([]ast.Expr{target}, []ast.Expr{s.Func})
	case *ast.FuncCallStmt:
		s.Expr = w.expression(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = w.block(s.Stmts)
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = w.expression(s.Condition), w.block(s.Then), w.block(s.Else)
	case *ast.ReturnStmt:
		w.list(s.Exprs)
	case *ast.WhileStmt, *ast.RepeatStmt, *ast.NumberForStmt, *ast.GenericForStmt:
		return w.loop(s)
	case *ast.GotoStmt, *ast.LabelStmt:
		w.fail("Lua 5.1 has no goto")
	}
	return []ast.Stmt{s}
}

// assignment works everything out into new variables first, and then assigns one at a time. The
// compiler would overwrite a variable while its old value was still needed, as in "a, b = b, a".
func (w *rewriter) assignment(targets, values []ast.Expr) []ast.Stmt {
	var names []string
	var first []ast.Expr
	temporary := func() ast.Expr {
		names = append(names, "("+strconv.Itoa(len(names))+")")
		return w.name(names[len(names)-1])
	}
	keep := func(e ast.Expr) ast.Expr {
		first = append(first, e)
		return temporary()
	}
	// The price is the same at each level, because a node works it out without knowing the group's.
	parts := partsKeptAtFourthLevel(targets)
	w.list(targets)
	if w.level >= level.Fifth {
		w.keepParts(targets, keep)
	} else {
		for _, part := range parts {
			*part = keep(*part)
		}
	}
	steps := make([]ast.Stmt, 1+len(targets))
	for i, target := range targets { // from right to left, as Lua does
		steps[len(targets)-i] = place(w, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{temporary()}})
	}
	steps[0] = place(w, &ast.LocalAssignStmt{Names: names, Exprs: append(first, w.list(values)...)})
	w.price += (len(parts) + len(targets)) * priceVariable
	return []ast.Stmt{w.do(steps...)}
}

// partsKeptAtFourthLevel gives the tables and keys of an assignment's targets that the fourth level copies.
func partsKeptAtFourthLevel(targets []ast.Expr) (parts []*ast.Expr) {
	for _, target := range targets {
		if field, is := target.(*ast.AttrGetExpr); is {
			if _, isName := field.Object.(*ast.IdentExpr); !isName || len(targets) > 1 {
				parts = append(parts, &field.Object)
			}
			if !isSmall(field.Key) {
				parts = append(parts, &field.Key)
			}
		}
	}
	return parts
}

func (w *rewriter) loop(s ast.Stmt) []ast.Stmt {
	defer w.restore(w.locals)
	closures := w.closures
	// The compiler misdirects a jump back to another jump, so a loop must begin with something else.
	start := w.do(w.local([]string{"(start)"}))
	switch s := s.(type) {
	case *ast.WhileStmt:
		if s.Condition, s.Stmts = w.expression(s.Condition), w.block(s.Stmts); beginsWithLiteral(s.Condition) ||
			w.level >= level.Fifth && mayBeginWithJump(s.Condition) {
			leave := place(w, &ast.IfStmt{Condition: place(w, &ast.UnaryNotOpExpr{Expr: s.Condition}), Then: []ast.Stmt{place(w, &ast.BreakStmt{})}})
			s.Condition, s.Stmts = place(w, &ast.TrueExpr{}), append([]ast.Stmt{start, leave}, s.Stmts...)
		}
	case *ast.RepeatStmt:
		s.Stmts, s.Condition = append([]ast.Stmt{start}, w.statements(s.Stmts)...), w.expression(s.Condition)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step = w.bound(s.Init, "initial value"), w.bound(s.Limit, "limit"), w.bound(s.Step, "step")
		w.declare(s.Name)
		if s.Stmts = w.block(s.Stmts); w.level >= level.Fifth {
			return w.closing(closures, w.controlsFirst(s))
		}
	case *ast.GenericForStmt:
		// The compiler sets only as many of the three controls as the loop has names.
		controls := []string{"(next)", "(state)", "(control)"}
		setUp := w.local(controls, w.list(s.Exprs)...)
		w.price += len(s.Names) * priceNode
		w.declare(s.Names...)
		s.Exprs = []ast.Expr{w.name(controls[0]), w.name(controls[1]), w.name(controls[2])}
		s.Stmts = append([]ast.Stmt{start}, w.block(s.Stmts)...)
		return w.closing(closures, w.do(setUp, s))
	}
	return w.closing(closures, s)
}

// closing closes the upvalues that a break may leave open, if the loop has made closures. The
// compiler does that at the end of a block whose own variable has been captured.
func (w *rewriter) closing(closuresBefore int, loop ast.Stmt) []ast.Stmt {
	if w.closures == closuresBefore {
		return []ast.Stmt{loop}
	}
	use := place(w, &ast.ReturnStmt{Exprs: []ast.Expr{w.name("(captured)")}})
	capture := w.function(place(w, &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{use}}))
	return []ast.Stmt{w.do(w.local([]string{"(captured)"}), w.do(w.local([]string{"(closure of it)"}, capture)), loop)}
}

// beginsWithLiteral is how the fourth level guesses that a condition begins with a jump. It misses some.
func beginsWithLiteral(condition ast.Expr) bool {
	switch e := condition.(type) {
	case *ast.LogicalOpExpr:
		return beginsWithLiteral(e.Lhs)
	case *ast.UnaryNotOpExpr:
		return beginsWithLiteral(e.Expr)
	}
	_, is := condition.(ast.ConstExpr)
	return is
}

// mayBeginWithJump finds the others, in which a literal decides an "and" or an "or" inside an operand. It looks at
// right operands too, since a local or a constant on the left takes no instruction.
func mayBeginWithJump(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.LogicalOpExpr:
		return beginsWithLiteral(e.Lhs) || mayBeginWithJump(e.Lhs)
	case *ast.UnaryNotOpExpr:
		return mayBeginWithJump(e.Expr)
	case *ast.UnaryMinusOpExpr:
		return mayBeginWithJump(e.Expr)
	case *ast.UnaryLenOpExpr:
		return mayBeginWithJump(e.Expr)
	case *ast.ArithmeticOpExpr:
		return mayBeginWithJump(e.Lhs) || mayBeginWithJump(e.Rhs)
	case *ast.RelationalOpExpr:
		return mayBeginWithJump(e.Lhs) || mayBeginWithJump(e.Rhs)
	case *ast.AttrGetExpr:
		return mayBeginWithJump(e.Object) || mayBeginWithJump(e.Key)
	case *ast.FuncCallExpr:
		return mayBeginWithJump(e.Func) || mayBeginWithJump(e.Receiver)
	}
	return false
}

// bound converts one of a numeric loop's controls, which the virtual machine would not.
func (w *rewriter) bound(e ast.Expr, role string) ast.Expr {
	switch e.(type) {
	case nil:
		return nil
	case *ast.NumberExpr:
		return w.expression(e)
	}
	return w.call(w.name(helperBound), w.expression(e), w.text(role))
}

// controlsFirst works out all of a loop's controls before any is converted, which may fail. It declares no
// variables, since the function may have none to spare.
func (w *rewriter) controlsFirst(s *ast.NumberForStmt) ast.Stmt {
	var conversions []*ast.FuncCallExpr
	for _, control := range []ast.Expr{s.Init, s.Limit, s.Step} {
		if call, is := control.(*ast.FuncCallExpr); is {
			conversions = append(conversions, call)
		}
	}
	if len(conversions) < 2 {
		return s
	}
	var controls []ast.Expr
	var roles []string
	for _, call := range conversions {
		controls, roles = append(controls, call.Args[0]), append(roles, call.Args[1].(*ast.StringExpr).Value)
		call.Func, call.Args = w.name(helperNextBound), nil
	}
	conversions[0].Func = w.name(helperBounds)
	conversions[0].Args = append(controls, place(w, &ast.StringExpr{Value: strings.Join(roles, ",")}))
	return s
}
