package dev.tallowpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPrintsTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        the same key              | a   | a   | '' | true
        a foreign key             | x   | a   | '' | false
        a foreign key, ours next  | x a | a   | '' | false
        they have the next key    | a   | a b | '' | true
        they have rotated first   | a b | a b | a  | true
        we have rotated first     | b a | a b | '' | true
        we have retired first     | b   | a b | a  | true
        we missed the rotation    | a   | a b | a  | false
        we use a key they retired | a b | b   | '' | false
        """)
    void keysFitAtEveryStepOfARotationAndNeverOtherwise(
            String ignoredName, String oursInUseFirst, String theirs, String theirOutgoing, boolean fits) {
        List<String> ours = List.of(oursInUseFirst.split(" ", -1));

        assertThat(new KeyPrints(ours.getFirst(), ours, "").fit(List.of(theirs.split(" ", -1)), theirOutgoing))
                .isEqualTo(fits);
    }
}
