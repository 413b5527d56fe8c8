/** Reads scenario files. Every mistake is reported with its line, before anything starts. */
package dev.tallowpay.harness.scenario;
