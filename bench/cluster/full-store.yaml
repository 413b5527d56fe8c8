# For `capacity --mix`: 100 million checkouts are stored first. With 6 million it is the store to compare with.
market: {merchants: 5_000, past_checkouts: 100_000_000}
populations:
  shoppers: {devices: 400_000}
streams:
  checkouts: {mix: checkout, rate: 100%}
