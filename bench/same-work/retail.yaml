# The work that `capacity --mix retail` measures.
duration: 30s
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000}
streams:
  retail: {mix: retail, rate: 70%}
