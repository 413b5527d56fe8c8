package dev.tallowpay.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("dev.tallowpay");

    @ParameterizedTest(name = "{0} uses only: {1}")
    @CsvSource(textBlock = """
        client,  overload
        rpc,     overload
        files,   files
        archive, files
        raft,    overload files
        control, files raft rpc
        store,   overload rpc files archive raft control
        convert, files raft store
        domain,  overload rpc store.api
        ledger,  overload rpc store.api domain
        pricing, overload rpc store.api domain
        gateway, overload rpc files store.api domain
        node,    overload rpc files raft control store gateway pricing ledger convert
        cluster, overload rpc files archive control store gateway.auth node
        """)
    void modulesPointOneWay(String module, String allowed) {
        String[] packages = Stream.of((module + " " + allowed).split(" ", -1))
                .map(name -> "dev.tallowpay." + name + "..")
                .toArray(String[]::new);

        noClasses()
                .that()
                .resideInAPackage(packages[0])
                .should()
                .dependOnClassesThat(resideInAPackage("dev.tallowpay..").and(resideOutsideOfPackages(packages)))
                .check(PRODUCT);
    }

    @Test
    void noProductionModuleKnowsTheHarnessOrTheComparisonPolicies() {
        String[] tooling = {"dev.tallowpay.policies..", "dev.tallowpay.harness..", "dev.tallowpay.cli.."};

        noClasses()
                .that()
                .resideOutsideOfPackages(tooling)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(tooling)
                .check(PRODUCT);
    }

    @Test
    void theOverloadLibraryNeedsOnlyTheJdk() {
        classes()
                .that()
                .resideInAPackage("dev.tallowpay.overload..")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage("dev.tallowpay.overload..", "java..", "javax.crypto..", "org.jspecify..")
                .check(PRODUCT);
    }

    @Test
    void thereAreNoCycles() {
        slices().matching("dev.tallowpay.(*)..").should().beFreeOfCycles().check(PRODUCT);
    }

    /** In the drills, running and reporting use each other. The store's generated messages embed those of earlier formats. */
    @Test
    void noModuleButTheDrillsHasACycleOfPackages() {
        slices().matching("dev.tallowpay.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(resideInAPackage("..store.api.v4"), resideInAPackage("..store.api"))
                .check(PRODUCT.that(resideOutsideOfPackages("dev.tallowpay.harness..")));
    }
}
