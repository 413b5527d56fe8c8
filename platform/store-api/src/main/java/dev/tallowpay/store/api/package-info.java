/** What the store's callers share with it: its messages, how names are spelled, and where an owner lives. */
package dev.tallowpay.store.api;
