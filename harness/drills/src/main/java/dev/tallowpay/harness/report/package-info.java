/** A checked run as a page, a chart or lines for a terminal. */
package dev.tallowpay.harness.report;
