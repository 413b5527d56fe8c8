# A guest without a card locked a seller's whole stock

**Found by** a model-run outside test of a marketplace's week.

**How it showed.** A guest accepted an offer for 10,000 cups, and never gave a card. Others got `out_of_stock` for 15 minutes.

**Cause.** The page got the signed offer, which takes units for nothing.

**Fix.** The offer stays on the server, which places the order once the card is authorised, and then funds it. See [the design](../marketplace-cards.md).

**Test.** `clients/js/test/cluster/cards.ts`: a review gives no offer, and a declined card takes no units.

**Cost.** A shopper who comes too late for the last unit has an authorisation, which is released.
