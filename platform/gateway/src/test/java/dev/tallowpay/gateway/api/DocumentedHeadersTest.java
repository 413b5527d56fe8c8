package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.gateway.http.Header;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class DocumentedHeadersTest {
    @Test
    void everyOperationThatTakesADeadlineListsAllTheHeadersOfAnAttempt() throws IOException {
        JsonNode document = new ObjectMapper().readTree(Api.class.getResource("openapi.json"));
        List<String> ofAnAttempt = EnumSet.range(Header.REQUEST_ID, Header.RETRY_TICKET).stream()
                .map(Header::toString)
                .toList();

        assertThat(document.path("paths").findValues("parameters"))
                .map(parameters -> parameters.findValuesAsText("$ref").stream()
                        .map(ref -> document.at(ref.substring(1)).path("name").asText())
                        .toList())
                .filteredOn(names -> names.contains(Header.DEADLINE_MS.toString()))
                .isNotEmpty()
                .allSatisfy(names -> assertThat(names).containsAll(ofAnAttempt));
    }
}
