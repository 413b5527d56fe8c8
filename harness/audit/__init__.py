"""An audit of Tallowpay that knows only its documents, its API and its processes."""
