/**
 * Admission at the edge, where callers retry. Start reading at {@link AdmissionController}.
 *
 * <p>An attempt is a <em>first attempt</em> or it is <em>owed</em>: a retry, or one that was kept waiting. A first attempt
 * goes at once. All that is owed shares the <em>spare</em>, the fifth by which a tier's calls may exceed the first attempts.
 * A <em>window</em> is a second, or longer if it takes longer for a thousand first attempts to come. The <em>fleet</em> is
 * all the servers that the same callers may reach. See journal/admission-core.md.
 */
package dev.tallowpay.overload.admission;
