// Package overview boils a survey down to a row for each node and group, for
// `holdfast status` and the dashboard, and prints it and the history of leaders
// as tables.
//
// It imports api.
package overview
