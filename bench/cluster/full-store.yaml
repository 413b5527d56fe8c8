# For `capacity --mix`, on folders that `bench/state fill` made, and on empty ones to compare with.
market: {merchants: 5_000}
populations:
  shoppers: {devices: 400_000}
streams:
  checkouts: {mix: checkout, rate: 100%}
