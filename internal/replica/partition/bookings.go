package partition

import (
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/bookings"
	"example.com/baton/internal/storage/record"
)

// Bookings returns the node's.
func (t *Table) Bookings() *bookings.Book { return &t.env.bookings }

// NeedsBooking reports that t has taken more memory than any record does. The return of a loan cannot be refused, so
// its home has checked that it fits.
func (t *Txn) NeedsBooking() bool {
	return t.Tx.Growth() > record.MaxBytes && (!t.tied() || t.tie.Role() != record.Returns)
}

// Book reports whether every copy has room for such a Txn, which must be detached. It waits for their answers.
func (t *Txn) Book() (fits bool) {
	const patience = 2 * time.Second
	c := t.copy
	h, book := c.env.Host, &c.env.bookings
	ask, began := bookings.Booking{ID: h.Random(), Partition: c.id, Bytes: t.Tx.Growth()}, h.Now()
	var peers []partmap.NodeID
	c.lock()
	for _, f := range t.lead.required {
		peers = append(peers, f.Node)
	}
	c.unlock()
	book.Ask(ask, peers, began)
	for ; !t.Cancelled() && h.Now().Sub(began) < patience; h.Sleep(2 * time.Millisecond) {
		var decided bool
		fits, decided = book.Outcome(ask.ID, c.env.Arena.Room())
		if decided {
			break
		}
	}
	if !fits {
		book.Withdraw(ask.ID)
	}
	return fits
}
