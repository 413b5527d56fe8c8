package dev.tallowpay.cluster.certificates;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.node.config.KeyFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x9.ECNamedCurveTable;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The cluster's own certificate authority, and the two certificates it signs: one for links, one for gateways. */
public final class Certificates {
    private static final X500Name AUTHORITY = new X500Name("CN=Tallowpay cluster authority");
    private static final String CURVE = "secp256r1";
    private static final Duration LIFETIME = Duration.ofDays(3_650);
    /** Certificates start this far in the past, for the sake of machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(30);

    private Certificates() {}

    /** Makes what is missing, and replaces certificates that lack a host of the topology or of the folder's view. */
    public static void provide(Folder folder, Topology topology) {
        provide(folder, topology, Secrets.random().getBytes(UTF_8));
    }

    /** The seed is for the authority, if there is none. Hosts that use the same one trust each other's certificates */
    public static void provide(Folder folder, Topology topology, byte[] seed) {
        try {
            if (!Files.exists(folder.authority().certificate())) {
                createAuthority(folder, keyPairOf(seed));
            }
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ClusterException("cannot make a certificate authority", e);
        }
        provideWith(folder, topology, folder.authority().key());
    }

    /** Whether Tallowpay has made the folder's authority, and not its operator. */
    public static boolean isOwnAuthority(Folder folder) throws IOException {
        return readPem(folder.authority().certificate()) instanceof X509CertificateHolder authority
                && authority.getSubject().equals(AUTHORITY);
    }

    /** For a folder that has its authority, whose key may be elsewhere. */
    public static void provideWith(Folder folder, Topology topology, Path authorityKey) {
        KeyFiles authority = new KeyFiles(folder.authority().certificate(), authorityKey);
        // A host that the topology has dropped serves until its nodes have moved.
        Stream<String> serving = folder.view().read().stream()
                .flatMap(view -> view.getHostsList().stream())
                .map(host -> host.getAddress());
        GeneralNames names =
                new GeneralNames(Stream.concat(topology.hosts().stream().map(Host::address), serving)
                        .distinct()
                        .map(address -> new GeneralName(
                                IPAddress.isValid(address) ? GeneralName.iPAddress : GeneralName.dNSName, address))
                        .toArray(GeneralName[]::new));
        try {

            issue(
                    folder,
                    authority,
                    folder.linkIdentity(),
                    "node",
                    names,
                    KeyPurposeId.id_kp_serverAuth,
                    KeyPurposeId.id_kp_clientAuth);
            KeyFiles gateway = folder.gatewayIdentity(topology);
            if (topology.gatewayCertificate() == null) {
                issue(folder, authority, gateway, "gateway", names, KeyPurposeId.id_kp_serverAuth);
            }
            CertificateChecks.requireOneSet(folder, topology);
            for (Path file : List.of(gateway.certificate(), gateway.key())) {
                if (!Files.isReadable(file)) {
                    throw new InputException("gateway_certificate: cannot read " + file);
                }
            }
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ClusterException("cannot make certificates", e);
        }
    }

    private static void createAuthority(Folder folder, KeyPair pair)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        X509v3CertificateBuilder draft = draft(AUTHORITY, pair)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        save(folder, folder.authority(), pair, draft, pair.getPrivate());
    }

    private static void issue(
            Folder folder,
            KeyFiles issuer,
            KeyFiles files,
            String subject,
            GeneralNames names,
            KeyPurposeId... purposes)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        if (Files.exists(files.certificate())) {
            X509CertificateHolder existing = (X509CertificateHolder) readPem(files.certificate());
            // Without the authority's key, certificates are the operator's to issue.
            if (!Files.exists(issuer.key()) || namesAll(existing, names)) {
                return;
            }
        }
        X509CertificateHolder authority = (X509CertificateHolder) readPem(issuer.certificate());
        PrivateKey signer = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(issuer.key()));
        KeyPair pair = newKeyPair();
        X509v3CertificateBuilder draft = draft(new X500Name("CN=Tallowpay " + subject), pair)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, names);
        save(folder, files, pair, draft, signer);
    }

    private static boolean namesAll(X509CertificateHolder certificate, GeneralNames names) {
        GeneralNames named = GeneralNames.fromExtensions(certificate.getExtensions(), Extension.subjectAlternativeName);
        return named != null && List.of(named.getNames()).containsAll(List.of(names.getNames()));
    }

    private static X509v3CertificateBuilder draft(X500Name subject, KeyPair pair)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        // Certificates name their issuer by its serial, which must be the same wherever the authority was made.
        BigInteger serial =
                new BigInteger(Sha256.of(pair.getPublic().getEncoded()).substring(0, 31), 16);
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY,
                        serial,
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(LIFETIME)),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static KeyPair newKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec(CURVE));
        return generator.generateKeyPair();
    }

    /** The private key is a number below the curve's order, from twice as many bits so that none is likelier. */
    private static KeyPair keyPairOf(byte[] seed) throws GeneralSecurityException {
        X9ECParameters curve = ECNamedCurveTable.getByName(CURVE);
        BigInteger secret = new BigInteger(
                        1, MessageDigest.getInstance("SHA-512").digest(seed))
                .mod(curve.getN().subtract(BigInteger.ONE))
                .add(BigInteger.ONE);
        var point = curve.getG().multiply(secret).normalize();
        AlgorithmParameters named = AlgorithmParameters.getInstance("EC");
        named.init(new ECGenParameterSpec(CURVE));
        ECParameterSpec spec = named.getParameterSpec(ECParameterSpec.class);
        KeyFactory keys = KeyFactory.getInstance("EC");
        return new KeyPair(
                keys.generatePublic(new ECPublicKeySpec(
                        new ECPoint(
                                point.getAffineXCoord().toBigInteger(),
                                point.getAffineYCoord().toBigInteger()),
                        spec)),
                keys.generatePrivate(new ECPrivateKeySpec(secret, spec)));
    }

    private static void save(
            Folder folder, KeyFiles files, KeyPair pair, X509v3CertificateBuilder draft, PrivateKey signer)
            throws IOException, OperatorCreationException {
        folder.write(files.key(), pem(new JcaPKCS8Generator(pair.getPrivate(), null)));
        folder.write(
                files.certificate(), pem(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer))));
    }

    private static String pem(Object item) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(item);
        }
        return text.toString();
    }

    public static Object readPem(Path file) throws IOException {
        try (Reader text = Files.newBufferedReader(file)) {
            Object item = new PEMParser(text).readObject();
            if (item == null) {
                throw new InputException(file + " holds nothing in PEM");
            }
            return item;
        }
    }
}
