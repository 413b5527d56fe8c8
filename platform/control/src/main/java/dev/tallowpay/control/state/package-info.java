/** A cluster's state, the questions that are asked of it, and how the log changes it. */
package dev.tallowpay.control.state;
