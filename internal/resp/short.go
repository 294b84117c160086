package resp

// nextShort is Next for the usual command: short, well-formed, and all there. It copies nothing, so the
// arguments are parts of the input. It finds no other kind, and the Parser then takes that step by step.
func (p *Parser) nextShort(input []byte) (rest []byte, found bool) {
	short := input[:min(len(input), unreservedBytes, p.Limits.Bytes)]
	count, left := cutLength(short, '*')
	if count <= 0 || count > min(keptArguments, p.Limits.Arguments) {
		return input, false
	}
	for range count {
		var length int
		if length, left = cutLength(left, '$'); length < 0 || !endsLineAt(left, length) {
			p.forgetArguments()
			return input, false
		}
		p.args, left = append(p.args, left[:length:length]), left[length+len("\r\n"):]
	}
	return input[len(short)-len(left):], true
}

// cutLength takes a line such as "$12" off the input. The length is negative unless there is one, of four digits at most.
func cutLength(input []byte, kind byte) (length int, rest []byte) {
	for end := len("$0"); end <= len("$9999"); end++ {
		if endsLineAt(input, end) {
			if length, valid := parseNumber(input[1:end], unreservedBytes); valid && input[0] == kind {
				return length, input[end+len("\r\n"):]
			}
			break
		}
	}
	return -1, nil
}

func endsLineAt(b []byte, at int) bool { return at+1 < len(b) && b[at] == '\r' && b[at+1] == '\n' }
