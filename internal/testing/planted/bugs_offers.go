package main

// These bugs lose a write while an epoch opens in one round trip.
var _ = area([]bug{
	{
		name: "declined-offer-counts", test: "replica/partition.TestADeclinedOffersRecordsAreNotSaved",
		odds:  unseen,
		edits: []edit{{"replica/partition/follower.go", " || offered && !f.accepted", ""}},
	},
	{
		name: "offer-cuts-to-the-saved-point", test: "replica/partition.TestAnOfferCutsNoRecordThatBothLogsHave",
		odds:  unseen,
		edits: []edit{{"replica/partition/offer.go", "	c.toldPosition, f.kept,", "	keep.Index = max(m.Saved, c.log.Saved)\n	c.toldPosition, f.kept,"}},
	},
})
