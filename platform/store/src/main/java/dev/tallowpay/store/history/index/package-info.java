/**
 * From hashes to blocks, in sorted runs that are merged in the background, as {@link MergePlan} says.
 * A {@link RangeFilter} shows that a key is new
 * without a read of the disk. Callers choose the names, so the hashes have a seed that they cannot know.
 */
package dev.tallowpay.store.history.index;
