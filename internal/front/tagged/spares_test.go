package tagged

import "testing"

func TestATrackDoesNotTakeAnotherLinksSheafForItsOwn(t *testing.T) {
	spares := new(Spares)
	first, second := &Link{sheaves: sheaves{spares: spares}}, &Link{sheaves: sheaves{spares: spares}}
	s := first.openSheaf(new(line), awaitsNewSync)
	last := lastSheaf{sheaf: s, place: s.place}
	first.retire(s, 0)
	if second.openSheaf(new(line), awaitsNewSync) != s {
		t.Fatal("the sheaf was not used again")
	}
	if last.inSheaf() {
		t.Error("an answer that has been given counts as waiting")
	}
}

func TestAnotherLinksTurnDoesNotReorderTheLevelsOfAnOpenOne(t *testing.T) {
	spares, l := new(Spares), new(line)
	first, second := &Link{sheaves: sheaves{spares: spares}}, &Link{sheaves: sheaves{spares: spares}}
	writes := first.openSheaf(l, awaitsNewSync)
	second.openSheaf(new(line), awaitsNewSync)
	if reads := first.openSheaf(l, awaitsCall); reads.place > writes.place {
		t.Errorf("the reads have place %d, and the writes %d", reads.place, writes.place)
	}
}
