/** Inflicts faults on real processes, disks and packets, and keeps the evidence that each took hold. */
package dev.tallowpay.harness.faults;
