/**
 * Nodes as drills start them: the product with a record of its work, its rivals, and builds with one planted flaw each.
 * No production node loads this module.
 */
package dev.tallowpay.policies;
