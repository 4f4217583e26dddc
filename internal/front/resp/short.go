package resp

// Nearly all requests are whole, well formed, and made of short strings. These functions take just those, with far fewer
// steps than a Parser, which can tell what is wrong with any other.

// ShortBytes is more than any string that they take.
const ShortBytes = 10_000

// CutShortCount reads the start of an array of 1 to 99 strings. It returns where the first begins, or 0.
func CutShortCount(buf []byte) (count, next int) {
	if len(buf) < 6 || buf[0] != '*' || buf[1]-'1' > 8 {
		return 0, 0
	}
	count = int(buf[1] - '0')
	switch {
	case string(buf[2:4]) == "\r\n":
		return count, 4
	case buf[2]-'0' <= 9 && string(buf[3:5]) == "\r\n":
		return 10*count + int(buf[2]-'0'), 5
	}
	return 0, 0
}

// CutShortStrings fills args with the strings that start at buf[at], and returns where they end, or 0.
func CutShortStrings(buf []byte, at int, args [][]byte) (end int) {
	for i := range args {
		if uint(at)+6 > uint(len(buf)) {
			return 0
		}
		head := (*[6]byte)(buf[at:])
		size := int(head[1] - '0')
		switch {
		case head[0] != '$' || size > 9:
			return 0
		case string(head[2:4]) == "\r\n":
			at += 4
		case size == 0 || head[2]-'0' > 9:
			return 0
		case string(head[3:5]) == "\r\n":
			size, at = 10*size+int(head[2]-'0'), at+5
		case head[3]-'0' > 9:
			return 0
		case string(head[4:6]) == "\r\n":
			size, at = 100*size+10*int(head[2]-'0')+int(head[3]-'0'), at+6
		case head[4]-'0' <= 9 && at+7 <= len(buf) && string(buf[at+5:at+7]) == "\r\n":
			size, at = 1000*size+100*int(head[2]-'0')+10*int(head[3]-'0')+int(head[4]-'0'), at+7
		default:
			return 0
		}
		end = at + size
		if end+2 > len(buf) || string(buf[end:end+2]) != "\r\n" {
			return 0
		}
		args[i], at = buf[at:end:end], end+2
	}
	return at
}
