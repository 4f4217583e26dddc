package record

// Message is one that has been published. It is the whole body of a record of KindMessage:
//
//	| flags: 1 | Stamp, if the flags say so | channel length | channel | payload |
//
// It is no change and takes no sequence number, so streams pass over it as they do over a named consumer's record.
type Message struct {
	Sharded          bool
	Channel, Payload []byte
}

// A message's flags.
const (
	isSharded = 1 << iota
	isStamped
)

// AppendHead appends all of m's encoding but the payload. The stamp is nil unless m has come as a partition's Mail.
func (m *Message) AppendHead(b []byte, stamp *Stamp) []byte {
	var flags byte
	if m.Sharded {
		flags = isSharded
	}
	if stamp == nil {
		return AppendElement(append(b, flags), m.Channel)
	}
	return AppendElement(stamp.Append(append(b, flags|isStamped)), m.Channel)
}

// channelStart is where the channel begins in a message's body.
func channelStart(body []byte) int {
	if body[0]&isStamped != 0 {
		return 1 + stampBytes
	}
	return 1
}

// Message decodes a record of KindMessage, whose memory it shares.
func (r Record) Message() Message {
	body := r.Body()
	channel, payload, _ := CutElement(body[channelStart(body):])
	return Message{Sharded: body[0]&isSharded != 0, Channel: channel, Payload: payload}
}

// Stamp returns that of a record of KindMessage, if it has one.
func (r Record) Stamp() (_ Stamp, ok bool) {
	body := r.Body()
	return ParseStamp(body[1:channelStart(body)])
}

func isMessage(body []byte) bool {
	if len(body) == 0 || body[0]&^(isSharded|isStamped) != 0 || len(body) < channelStart(body) {
		return false
	}
	_, _, err := CutElement(body[channelStart(body):])
	return err == nil
}
