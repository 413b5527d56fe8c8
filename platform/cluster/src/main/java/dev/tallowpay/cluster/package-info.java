/**
 * A cluster as one folder on one machine sees it. Start at {@link Cluster}.
 *
 * <p>A topology is what the user asks for. The control group turns that into a view, which says where every node is,
 * and the folder keeps the newest one. All state is in the folder or the control group, so a command may be
 * interrupted and repeated.
 *
 * <p>The packages form layers, and each uses only those before it:
 *
 * <ol>
 *   <li>what is asked for, and where it goes: {@code error}, {@code yaml}, {@code topology}, {@code layout};
 *   <li>one machine's files and processes: {@code folder}, {@code certificates}, {@code process}, {@code admin};
 *   <li>this package, which joins them;
 *   <li>what runs the nodes: {@code remote}, {@code launch}, {@code standby}, {@code agent};
 *   <li>the commands: {@code migrate}, {@code change}, {@code start}, {@code seed}, {@code cut}, {@code host},
 *       {@code training}.
 * </ol>
 */
package dev.tallowpay.cluster;
