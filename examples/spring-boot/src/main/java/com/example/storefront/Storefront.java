package com.example.storefront;

import dev.tallowpay.adapters.http.GuardedHttpClient;
import dev.tallowpay.adapters.servlet.GuardFilter;
import dev.tallowpay.overload.service.Position;
import jakarta.servlet.DispatcherType;
import java.net.http.HttpClient;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.servlet.FilterRegistration;
import org.springframework.context.annotation.Bean;

/** The edge, which devices call. All of its overload control is in this file. */
@SpringBootApplication
public class Storefront {
    @Bean
    @FilterRegistration(
            urlPatterns = "/api/*",
            dispatcherTypes = {DispatcherType.REQUEST, DispatcherType.ASYNC})
    GuardFilter guard() {
        return new GuardFilter(Position.EDGE);
    }

    @Bean
    HttpClient http() {
        return GuardedHttpClient.wrap(HttpClient.newBuilder());
    }

    public static void main(String[] args) {
        GuardedHttpClient.turnOffHiddenRetries();
        SpringApplication.run(Storefront.class, args);
    }
}
