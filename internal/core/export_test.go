package core

// LargeBytesUnderWay is how much of the window is in use.
func (o *Origin) LargeBytesUnderWay() int { return o.window.bytes }
