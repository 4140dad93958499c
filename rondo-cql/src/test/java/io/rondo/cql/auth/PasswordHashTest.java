package io.rondo.cql.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.junit.jupiter.api.Test;

class PasswordHashTest {
    /** Release 0.4.0 has stored such hashes. */
    @Test
    void matchesTheHashesOfTheJdk() throws GeneralSecurityException {
        byte[] salt = {1, 2, 3, 4, 5, 6, 7, 8};
        Base64.Encoder encoder = Base64.getEncoder();
        for (String password : List.of("", "secret", "pässwört \uD83D\uDDE1", "\uD83D", "x".repeat(1024))) {
            byte[] digest = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA512")
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, 100, 256))
                    .getEncoded();
            PasswordHash hash = new PasswordHash(100, encoder.encodeToString(salt), encoder.encodeToString(digest));
            assertThat(hash.matches(password)).isTrue();
            assertThat(hash.matches(password + "x")).isFalse();
        }
    }
}
