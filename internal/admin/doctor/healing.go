package doctor

// healing says what is being done about each voter that has been silent for replace_after, or why nothing is.
func (r *report) healing() {
	for _, repair := range r.Repairs() {
		if repair.Due {
			r.add("healing", "healing %s", repair)
		}
	}
}
