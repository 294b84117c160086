// This keeps the spike out of the main module. run.sh builds it inside a copy of that module.
module tradeoffs

go 1.26
