# The sizes of `small`, with every setting at its default: shoppers open with nothing.
gateway: 2
pricing: 4
ledger: 3
store: 6
