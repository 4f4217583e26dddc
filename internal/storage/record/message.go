package record

// Message is one that has been published. It is the whole body of a record of KindMessage:
//
//	| sharded: 1 | channel length | channel | payload |
//
// It is no change and takes no sequence number, so streams pass over it as they do over a named consumer's record.
type Message struct {
	Sharded          bool
	Channel, Payload []byte
}

// AppendHead appends all of m's encoding but the payload.
func (m *Message) AppendHead(b []byte) []byte {
	if b = append(b, 0); m.Sharded {
		b[len(b)-1] = 1
	}
	return AppendElement(b, m.Channel)
}

// Message decodes a record of KindMessage, whose memory it shares.
func (r Record) Message() Message {
	channel, payload, _ := CutElement(r.Body()[1:])
	return Message{Sharded: r.Body()[0] != 0, Channel: channel, Payload: payload}
}

func isMessage(body []byte) bool {
	if len(body) == 0 || body[0] > 1 {
		return false
	}
	_, _, err := CutElement(body[1:])
	return err == nil
}
