/** An operator's commands to the control group. Every request is harmless when repeated. */
package dev.tallowpay.control.admin;
