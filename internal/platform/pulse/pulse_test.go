package pulse

import "testing"

// The key and the message are the bytes 0, 1, 2 and so on, as in the reference implementation's vectors.
func TestTheMACIsSipHash(t *testing.T) {
	key, p := Key{0x0706050403020100, 0x0f0e0d0c0b0a0908}, Packet{Tag: 0x0706050403020100, Asked: 0x0f0e0d0c0b0a0908, Beats: 0x1716151413121110}
	if got := key.sign(&p); got != 0xb8ad50c6f649af94 {
		t.Errorf("got %#x", got)
	}
}

func TestOnlyAQuestionUnderItsKeyIsAnswered(t *testing.T) {
	s := &Pulse{Key: Key{1, 2}}
	s.Beat()
	question := Question(s.Key, 7, 9)
	answer := question
	if question.Answers(s.Key) || !s.Answer(&answer) || !answer.Answers(s.Key) || answer.Tag != 7 || answer.Asked != 9 || answer.Beats != 2 {
		t.Fatalf("%v got %v", question, answer)
	}
	later := answer
	if later.Asked++; later.Answers(s.Key) || answer.Answers(Key{1, 3}) {
		t.Error("an answer holds for another time, or another process")
	}
	for what, p := range map[string]Packet{"nothing": {}, "another key's question": Question(Key{1, 3}, 7, 9), "an answer": answer} {
		if s.Answer(&p) {
			t.Errorf("it answers %s", what)
		}
	}
	if s.Mute(true); s.Answer(&question) {
		t.Error("it answers while muted")
	}
	if s.Mute(false); !s.Answer(&question) {
		t.Error("it stays muted")
	}
}
