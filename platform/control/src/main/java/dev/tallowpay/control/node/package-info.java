/**
 * Every process's side of the control group. It serves from the view in its {@link ViewCache}, and needs the group only
 * to hear of changes. So checkouts go on, and nodes can restart, while the group is down.
 */
package dev.tallowpay.control.node;
