// Command plot draws a CSV table as an SVG line chart with a logarithmic y axis. The first
// column is x, and each other column is a line. An empty cell leaves a gap.
//
//	go run ./bench/plot -title TITLE [-log-x] [-from X -to X] < table.csv > chart.svg
package main

import (
	"encoding/csv"
	"flag"
	"fmt"
	"html"
	"log"
	"math"
	"os"
	"slices"
	"strconv"
)

// The edges of the plotting area, in pixels.
const left, right, top, bottom = 60, 520, 40, 280

var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

// An axis maps values to pixels.
type axis struct {
	low, high, start, end float64
	logarithmic           bool
}

func (a axis) at(value float64) float64 {
	share := (value - a.low) / (a.high - a.low)
	if a.logarithmic {
		share = math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return a.start + share*(a.end-a.start)
}

func main() {
	title := flag.String("title", "", "the chart's title")
	logX := flag.Bool("log-x", false, "make x logarithmic, with a label for each row")
	from := flag.Float64("from", 0, "shade from this x, as for a fault")
	to := flag.Float64("to", 0, "shade up to this x")
	flag.Parse()
	rows, err := csv.NewReader(os.Stdin).ReadAll()
	if err != nil || len(rows) < 3 {
		log.Fatalf("give a CSV table with a header and two or more rows: %v", err)
	}
	names, columns := rows[0], parse(rows[1:])
	x := axis{slices.Min(columns[0]), slices.Max(columns[0]), left, right, *logX}
	values := slices.DeleteFunc(slices.Concat(columns[1:]...), math.IsNaN)
	y := axis{decade(slices.Min(values), math.Floor), decade(slices.Max(values), math.Ceil), bottom, top, true}

	fmt.Println(`<svg xmlns="http://www.w3.org/2000/svg" width="780" height="330" font-family="sans-serif" font-size="13">`)
	fmt.Println(`<rect width="780" height="330" fill="white"/>`)
	if *to > *from {
		fmt.Printf("<path d='M%.0f %dV%dH%.0fV%[2]dz' fill='#fdf0dc'/>\n", x.at(*from), top, bottom, min(x.at(*to), right))
	}
	label(left, top-18, "start", "black", *title)
	label((left+right)/2, bottom+40, "middle", "black", names[0])
	drawGrid(x, y, columns[0])
	for i, column := range columns[1:] {
		colour := colours[i%len(colours)]
		drawLine(x, y, columns[0], column, colour)
		label(right+15, float64(top+10+20*i), "start", colour, "— "+names[i+1])
	}
	fmt.Println("</svg>")
}

// parse turns rows into columns, with NaN for a cell that holds no number.
func parse(rows [][]string) [][]float64 {
	columns := make([][]float64, len(rows[0]))
	for _, row := range rows {
		for i, cell := range row {
			value, err := strconv.ParseFloat(cell, 64)
			if err != nil {
				value = math.NaN()
			}
			columns[i] = append(columns[i], value)
		}
	}
	return columns
}

func decade(value float64, round func(float64) float64) float64 {
	return math.Pow(10, round(math.Log10(value)))
}

func drawGrid(x, y axis, xs []float64) {
	for value := y.low; value <= y.high; value *= 10 {
		fmt.Printf("<path d='M%d %.0fH%d' stroke='#ccc'/>\n", left, y.at(value), right)
		label(left-8, y.at(value)+4, "end", "black", fmt.Sprint(value))
	}
	for _, value := range xs {
		if value == math.Trunc(value) {
			label(x.at(value), bottom+18, "middle", "black", fmt.Sprint(value))
		}
	}
}

func drawLine(x, y axis, xs, ys []float64, colour string) {
	path, pen := "", "M"
	for i, value := range ys {
		if math.IsNaN(value) {
			pen = "M"
			continue
		}
		path, pen = path+fmt.Sprintf("%s%.1f %.1f", pen, x.at(xs[i]), y.at(value)), "L"
	}
	fmt.Printf("<path d='%s' stroke='%s' stroke-width='2' fill='none'/>\n", path, colour)
}

func label(x, y float64, anchor, colour, text string) {
	fmt.Printf("<text x='%.0f' y='%.0f' text-anchor='%s' fill='%s'>%s</text>\n", x, y, anchor, colour, html.EscapeString(text))
}
