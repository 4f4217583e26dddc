package once

// TookNothing reports whether the reply to one try of a blocking pop says that it is to wait again.
func TookNothing(reply []byte) bool {
	switch string(reply) {
	case "*-1\r\n", "$-1\r\n", "_\r\n", "-" + Undelivered + "\r\n":
		return true
	}
	return false
}
