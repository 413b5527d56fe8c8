package dev.tallowpay.store.commands;

import com.google.protobuf.Parser;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.EditsRecord;
import dev.tallowpay.store.api.v4.ExpiringKeyRecord;
import dev.tallowpay.store.api.v4.FenceRecord;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.KeylessRecord;
import dev.tallowpay.store.api.v4.LossRecord;
import dev.tallowpay.store.api.v4.MerchantRecord;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.ReservationRecord;
import dev.tallowpay.store.api.v4.RevocationList;
import dev.tallowpay.store.api.v4.SellersRecord;
import dev.tallowpay.store.moves.Unloading;
import dev.tallowpay.store.requests.Fields;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.rows.ExpiringKeys;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;

/** Stores a row that a move brings or discards, with what the shard keeps beside it. */
public record MovedRows(
        Rows rows,
        ExpiringKeys keys,
        Reservations reservations,
        OpenHolds holds,
        RevokedTokens revoked,
        OwedFees fees,
        Losses losses)
        implements Unloading.RowSink {
    @Override
    public void check(byte[] key, byte[] value) {
        Parser<? extends com.google.protobuf.Message> parser = switch (StorageKeys.kind(key)) {
            case ACCOUNT -> Account.parser();
            case EDITS -> EditsRecord.parser();
            case EXPIRING_KEY -> ExpiringKeyRecord.parser();
            case PRODUCT -> ProductRecord.parser();
            case RESERVATION -> ReservationRecord.parser();
            case HOLD -> HoldRecord.parser();
            case FENCE ->
                Losses.isRow(key)
                        ? LossRecord.parser()
                        : RevokedTokens.isRow(key) ? RevocationList.parser() : FenceRecord.parser();
            case MERCHANT ->
                Losses.isRowOfSellers(key)
                        ? SellersRecord.parser()
                        : KeylessSteps.isRow(key) ? KeylessRecord.parser() : MerchantRecord.parser();
        };
        InvalidRequest.unless(
                Fields.parse(parser, value).getUnknownFields().getSerializedSize() == 0,
                "a shipment has an unknown row");
    }

    @Override
    public void put(byte[] key, byte[] value) {
        if (RevokedTokens.isRow(key)) {
            revoked.put(key, value);
            return;
        }
        switch (StorageKeys.kind(key)) {
            case EXPIRING_KEY -> keys.adopt(key, value);
            case RESERVATION -> reservations.put(key, Records.parse(ReservationRecord.parser(), value));
            case HOLD -> holds.put(key, Records.parse(HoldRecord.parser(), value));
            default -> {
                if (OwedFees.isRow(key)) {
                    fees.put(key, Records.parse(MerchantRecord.parser(), value));
                } else if (Losses.isRow(key)) {
                    losses.put(StorageKeys.slot(key), Records.parse(LossRecord.parser(), value));
                } else {
                    rows.put(key, value);
                }
            }
        }
    }

    @Override
    public void delete(byte[] key) {
        if (StorageKeys.kind(key) == RowKind.RESERVATION) {
            reservations.remove(key);
        } else if (OwedFees.isRow(key)) {
            fees.remove(key);
        } else if (Losses.isRow(key)) {
            losses.put(StorageKeys.slot(key), LossRecord.getDefaultInstance());
        } else if (RevokedTokens.isRow(key)) {
            revoked.delete(key);
        } else {
            rows.delete(key);
        }
    }

    @Override
    public void save() {
        reservations.save();
        fees.save();
    }
}
