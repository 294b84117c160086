package sandbox

import (
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// testdata/lua/language.lua in package kv has a case for each fault of the compiler that this file avoids.

func (w *rewriter) block(statements []ast.Stmt) (rewritten []ast.Stmt) {
	for _, s := range statements {
		rewritten = append(rewritten, w.statement(s)...)
	}
	return rewritten
}

func (w *rewriter) do(statements ...ast.Stmt) ast.Stmt {
	return place(w, &ast.DoBlockStmt{Stmts: statements})
}

func (w *rewriter) local(names []string, values ...ast.Expr) ast.Stmt {
	w.price += len(names) * priceNode / 2
	return place(w, &ast.LocalAssignStmt{Names: names, Exprs: values})
}

func (w *rewriter) statement(s ast.Stmt) []ast.Stmt {
	defer w.leave(w.enter(s))
	switch s := s.(type) {
	case *ast.AssignStmt:
		return w.assignment(s.Lhs, s.Rhs)
	case *ast.LocalAssignStmt:
		if s.LastLine() != 0 { // only "local function" has one, and its name is in scope in its body
			return append([]ast.Stmt{w.local(s.Names)}, w.assignment([]ast.Expr{w.name(s.Names[0])}, s.Exprs)...)
		}
		return []ast.Stmt{w.local(s.Names, w.list(s.Exprs)...)}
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
	for _, target := range w.list(targets) {
		if field, is := target.(*ast.AttrGetExpr); is {
			if _, isName := field.Object.(*ast.IdentExpr); !isName || len(targets) > 1 {
				first, field.Object = append(first, field.Object), temporary()
			}
			if !isSmall(field.Key) {
				first, field.Key = append(first, field.Key), temporary()
			}
		}
	}
	steps := make([]ast.Stmt, 1+len(targets))
	for i, target := range targets { // from right to left, as Lua does
		steps[len(targets)-i] = place(w, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{temporary()}})
	}
	steps[0] = w.local(names, append(first, w.list(values)...)...)
	return []ast.Stmt{w.do(steps...)}
}

func (w *rewriter) loop(s ast.Stmt) []ast.Stmt {
	closures := w.closures
	// The compiler misdirects a jump back to another jump, so a loop must begin with something else.
	start := w.do(w.local([]string{"(start)"}))
	switch s := s.(type) {
	case *ast.WhileStmt:
		if s.Condition, s.Stmts = w.expression(s.Condition), w.block(s.Stmts); beginsWithLiteral(s.Condition) {
			leave := place(w, &ast.IfStmt{Condition: place(w, &ast.UnaryNotOpExpr{Expr: s.Condition}), Then: []ast.Stmt{place(w, &ast.BreakStmt{})}})
			s.Condition, s.Stmts = place(w, &ast.TrueExpr{}), append([]ast.Stmt{start, leave}, s.Stmts...)
		}
	case *ast.RepeatStmt:
		s.Stmts, s.Condition = append([]ast.Stmt{start}, w.block(s.Stmts)...), w.expression(s.Condition)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step = w.bound(s.Init, "initial value"), w.bound(s.Limit, "limit"), w.bound(s.Step, "step")
		s.Stmts = w.block(s.Stmts)
	case *ast.GenericForStmt:
		// The compiler sets only as many of the three controls as the loop has names.
		controls := []string{"(next)", "(state)", "(control)"}
		setUp := w.local(controls, w.list(s.Exprs)...)
		w.price += len(s.Names) * priceNode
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
