package dev.tallowpay.system;

import com.fasterxml.jackson.databind.JsonNode;

/** An operator whose offers add 10 of tax to one unit, and take a fee of 10. Parties are given by their subjects. */
record Marketplace(TestCluster cluster, String operator) {
    /** Returns the order's id. */
    String buy(String shopper, String merchant, String sku, String funding) {
        String terms = """
                {"shopper": "%s", "merchant": "%s", "items": [{"sku": "%s", "quantity": 1}],
                 "adjustments": [{"kind": "tax", "amount": 10}], "fee": 10, "funding": "%s"}
                """.formatted(idOf(shopper), idOf(merchant), sku, funding);
        JsonNode offer = cluster.write(operator, "POST /v1/offers", "", terms).body();
        String checkout = "{\"offer\": %s}".formatted(offer.required("offer"));
        return cluster.write(shopper, "POST /v1/checkouts", offer.required("id").asText(), checkout)
                .body()
                .required("order_id")
                .asText();
    }

    TestCluster.Answer fund(String key, String order) {
        return cluster.write(operator, "POST /v1/orders/%s/fund".formatted(order), key, "{}");
    }

    private static String idOf(String subject) {
        return subject.substring(subject.indexOf(':') + 1);
    }
}
